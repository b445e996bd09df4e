# 1223. A second upload hid a package's held bytes, and `public` beat a later `private`

**Found** by a model testing the clients from outside, by reading the code.

**Showed** only in the tests below.

**Cause.** A package was read only in its newest version, though its name fixes its bytes. And any device's `public` listed it.

**Fix.** An older version is served if it has the hash. A `private` hides a package unless a `public` is younger by over 2 s.

**Test.** `TestAPackageThatIsUploadedAgainIsStillServedFromItsEarlierCopy` and `TestAPackagesLastMarkSaysWhetherItIsListed` in `internal/tak`.
