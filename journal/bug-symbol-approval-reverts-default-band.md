# An approval for one symbol kept an earlier default band

**Found by.** A model that checked the fixes of the book and the leases.

**How it showed.** Three firms joined an approval of release 0.3.0, which held the default band of its time. It applied that band
after a quorum had narrowed the default.

**Cause.** A change of the default did not supersede the approvals of a symbol's rules.

**Fix.** It supersedes those that name every value.

**Test.** `change_of_the_default_supersedes_a_symbols_rules_that_may_have_copied_it`.

**Cost.** Such approvals must be given again.
