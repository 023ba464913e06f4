# The report of a mass cancel lacks its side

- **Found by:** A model that tested the connectors.
- **Symptom:** A mass cancel of the sells was reported as 531=7 without tag 54, as if it had canceled everything.
- **Cause:** The report omitted the field.
- **Fix:** It has tag 54.
- **Test:** `report_of_a_mass_cancel_has_its_side`.
