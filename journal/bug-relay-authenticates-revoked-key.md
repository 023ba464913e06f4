# A relay counted a revoked key as authenticated

**Found by.** A model that read the relay's code.

**How it showed.** The link of a revoked key survived 1,100 later anonymous connections, so it could displace a client's.

**Cause.** A replica accepts a revoked key, so that it can read its results. Its answer did not tell the relay.

**Fix.** The answer says whether the key is revoked, and a link is authenticated by `f + 1` answers that say it is not.

**Test.** `link_of_a_revoked_key_is_evicted_like_an_anonymous_one`.

**Cost.** One byte in the answer. A revoked key reconnects to its relay at least once a minute.
