# 1690. On 32 bits, half of all coded pieces differed

**Fixed** before any such build compiled. **Found** by a model that listed the shifts of ints.

**Cause.** A piece's weights come from its index shifted by 16 bits, in an int. From index 32,768 on that was negative. A body decoded from such pieces would have failed its signature.

**Fix.** The shift is in 64 bits. Pieces on amd64 and arm64 are what they were.

**Test.** `TestPiecesAreTheSameEverywhere` has the digest that amd64 gave before the change. `TestCodedPiecesAreTheSameOn32BitARM` runs it under QEMU, where it failed before.
