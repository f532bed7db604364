# waiters-7: a half-logged bulk payload starves large control messages

Status: open

Found by an outside test of the fixes for load (a model), on real processes. Beside a flood of normal messages, 15 of 15 control messages of 60 KB failed, as in [strain-5](strain-5.md).

Cause: a payload that has been begun stays first, and `may_use_reserve` goes by its priority. It should go by the most urgent one that waits.

No fix was tried, and it has no test.
