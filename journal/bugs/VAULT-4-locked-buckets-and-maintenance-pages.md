# VAULT-4: a locked bucket refused every write, and a maintenance page hung the archive

**Found by** the tester of outside services, with a stand-in for S3. None of this has met Amazon's own.

**How it showed.** With the lock that the manual advises, the archive exited at its first write. Behind a gateway that answered everything with 200 and a page, it sent 5,000 calls a second and ignored SIGTERM.

**Cause.** Writes had no `Content-MD5`, which Amazon requires for a locked bucket. And `get_sound` tried further copies of a name until one was missing, which behind that gateway none was.

**Fix.** Each write has that header. After a first copy that is unsound or missing, `get_sound` reads only the copies that a listing names, and a page is no listing.

Two parts of VAULT-5 went with it. A call that meets a 503 or a cut is tried three times, and the key's file is read for each call.

**Cost.** MD5 of each object that is written, and one listing for each object other than seals that is missing or damaged. A call to storage that keeps failing takes half a second longer.

**Tests.** `bucket/s3_replies_test.cpp` and `AMaintenancePage.EndsTheSearchForASoundCopy` failed without the fixes. MinIO accepts the signed header.

**What is still open of VAULT-5** shows in `OpenBugOfArchives.MendingFromAnArchiveThatBeganLateReadsEachHeaderOnlyAFewTimes`, which is expected to fail.
