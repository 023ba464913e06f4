# A half-executed mass cancel is called unexecuted

- **Found by:** Two models, which tested the gateway and checked clients' histories.
- **Symptom:** After a takeover, a mass cancel that had canceled 1,024 of 30,000 orders got 380=4.
- **Cause:** Any earlier refusal made a gateway without state reject all pending requests.
- **Fix:** A mass cancel with an executed page continues. If the cluster refuses a later page, it gets 380=0 with a text that says so.
- **Test:** `takeover_finishes_a_mass_cancel_although_an_earlier_request_was_refused`,
  `mass_cancel_whose_later_page_is_refused_says_so_and_stays_ended`.
