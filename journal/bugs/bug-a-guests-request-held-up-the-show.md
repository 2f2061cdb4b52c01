# A guest's long request held up mutes and recalls

**Seen.** 230,000 mutes of her own wedge kept the PA sounding for half a second, and 40,000 SDPs stalled the controller for 5 s.

**Found by.** An independent test.

**Cause.** Her zones were checked three times where mutes are read, before any limit. Each foreign stream was compared with all before it, and was remembered for good though the request was refused.

**Fix.** Both are limited at the door. A long request's zones are checked once, on another thread. A refused request's foreign streams are forgotten.

**Test.** `threads_test.cpp`, `foreign_test.cpp`, `test_request_work.py`.

**Cost.** A request names 2,048 foreign streams at most.
