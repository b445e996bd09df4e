# 1628. iTAK could send no photo, and was not told

**Found** by `itak_package_is_refused`, on real processes.

**Cause.** iTAK posts to `/Marti/sync/upload`, with `name` and `CreatorUid` in the query. The request is in a server's log in [taky's issue 81](https://github.com/tkuester/taky/issues/81), and [OpenTAKServer's issue 157](https://github.com/brian7704/OpenTAKServer/issues/157) confirms the address.

**Fix.** That address takes a package as the bare body or in a form, within the same limits and turns as ATAK's. A refusal reaches its sender as a chat message. The answer is JSON with `Hash`, `UID` and `Name`, as in public transcripts of the TAK server's. Which of those iTAK reads is not known: no real iTAK has been tried.

**Test.** `TestAPackageThatIsUploadedAsByITAKIsSharedOrItsSenderIsTold`.
