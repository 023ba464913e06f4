# Stale approvals of a market rule survived the upgrade

**Found by.** A model that checked earlier fixes and the upgrade.

**How it showed.** One firm's approval completed four from before the upgrade, and reverted a quorum's band.

**Cause.** The switch to rules version 4 discarded only approvals about members.

**Fix.** It also discards those of market rules, quotas and limits. The earlier state does not tell which are stale, so firms repeat them all.

**Test.** `upgrade_discards_the_pending_approvals_of_a_setting`.
