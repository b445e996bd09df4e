# 2000. False news of a signed write's number made its owner call it saved

**Fixed.** It took a device that has the radio key and sends false news. **Found** by `FuzzMutatedFrames` on seed 6, once [a line's numbers](1990-second-displaced-version-untold.md) differed only in their high bits.

**Cause.** An owner takes news of a version that it has signed as proof that another device has it. It compared only the number. It also rebuilt the body from its own delta, and took that for one that had come back.

**Fix.** Both now need the news to have the version's hallmark. Otherwise the write goes on to a neighbour as any other. A liar who has overheard the commit still knows the hallmark, but could as well say that it has stored the version.

**Test.** `TestFalseNewsOfASignedWritesNumberDoesNotSaveIt` fails without either change. The news in the rig of package custody now has hallmarks.
