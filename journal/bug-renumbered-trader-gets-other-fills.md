# A trader that moves to another's id at the upgrade gets its fills

- **Found by:** A model that tested salvages and the upgrade.
- **Symptom:** The first start after 0.3.0 gave an existing trader the `id` of a removed one. It got that one's fill, and canceled its order.
- **Cause:** The gateway judged by the result of a claim, which showed a change of trader only for a name that the firm had never claimed.
- **Fix:** Before any claim, `FindSessionName` reads the claim of each configured trader. A session belongs to the trader whose claim, or the one
  before it, has the session's stored position. Every other trader counts as another one.
- **Found with it:** A refused trader claimed its name. That released the owner's name while its orders rested, and could void its sequence numbers.
  A name is now claimed only once the session can be given to its trader.
- **Tests:** `trader_that_had_another_id_gets_no_reports_of_a_directory_of_state_version_4`,
  `refused_trader_takes_neither_the_name_nor_the_sequences_of_the_owner_of_its_id`.
- **Cost:** One more operation in rules version 4, and one more round trip before a session is ready. A trader whose name has had two other holders
  since needs an unused `id`, if the old session has an unconfirmed report.
