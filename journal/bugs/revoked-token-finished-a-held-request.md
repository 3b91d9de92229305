# A revoked token finished a request that it had held open

**Found by** the tester of access. The holder sent a header, waited until `token revoke` had succeeded, and then sent a body that set a password.

**Cause.** The token was judged at the header, and the wait for a body had no limit.

**Fix.** The guard reads the body, within 60 s, and judges the token again. It does so once more before [each change](abandoned-requests-ran-late.md) that the request makes, so a long restore or import ends with its token.

**Cost.** A named token costs one more read of the coordinator for each change.

**Test.** `test_late_requests.Revoked` holds every route open. It fails on 658b3b48.
