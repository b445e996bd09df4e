# 39. Revoking again hits the working spare

**Found** by a model that checked the release from outside.

**Showed.** `revoke ada bo` shut out the device that had replaced ada.

**Cause.** A bare name meant its latest key.

**Fix.** The bare name is refused while a replacement is valid, and `ada/2` names a key for ever.

**Tried.** Passing over a revoked name would mislead whoever has lost the spare. See [staying up](../staying-up.md).

**Cost.** None was measured.

**Test.** `cmd/cairn/testdata/base/revoke.txtar`. `revoke_again_hits_spare` failed at 41fce4a, and holds now.
