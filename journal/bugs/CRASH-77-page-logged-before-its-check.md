# CRASH-77: a promotion logged a page before it checked the page's cost

**Found by.** A model tester of the fix of CRASH-73.

**Symptom.** Indexing a property with one string of 5 MB filled three disks of 256 MiB, and even deletes were refused. After a shorter value that fitted once, the promotion stopped for good.

**Cause.** The leader compared the room with the costliest earlier page, which is 0 at first, and which has itself reduced the room later.

**Fix.** It compares the room with the cost of the received page. A page that does not fit is discarded, and read again after the request's timeout of at most 5 s.

**Cost.** Such a page delays this promotion and all later ones; see [PROMISE-121](PROMISE-121-promotion-waits-for-its-estimate.md).

**Test.** `PageThatExceedsTheRoomWaitsUntilItsValueIsDeleted` and `PromotionContinuesAfterAPageThatFitsOnlyOnce` of `ReplicatedIndexDiskTest`.
