# 3001: the preview of an order ended all repair

**Fixed. Found** by a model testing retirement from outside, with `preview_of_order_ends_repair`.

**Showed** with one base full. `cairn retire` without `--yes` said that nothing had changed. Two losses 90 s apart then took 25 of 30 notes, and no risk was shown.

**Cause.** A base put its pin to rest first, and asked its mate afterwards. No review looks at a pin at rest, so the van's loss went unnoticed. A handheld's question did the same.

**Fix.** A pin rests only once both bases have said that they have the version.

- A base first looks, and stakes a claim to its mate only for what it has. It pins only what the mate then has pinned.
- The mate has only the asker's word that it will pin, so it asks back in its next round of repair. If the asker lacks the version then, the pin is [woken](3340-lost-mate-is-not-replaced.md).
- A pin of a *successor* of the claimed version stays with its partner, since the mate has said nothing of that one.
- A preview stakes nothing, so it pins nothing on either base.

| Also weighed | Trouble |
| --- | --- |
| Rest first, and undo it on a bad answer | An answer that never comes, or a crash between, leaves the pin at rest |
| A new stake or verdict for "I have it" | A base of 68afbae6 drops the whole question. The stake that asks for a listing already pinned nothing, and now also tells of the body |
| Three steps, so that the asker pins before the mate | A third sync and a second round trip, within the 6 s that a handheld waits |

**Cost.** The two syncs now follow each other in the other order. Each version that comes to rest takes a second claim between the bases, of about 18 bytes. Nothing changes on the air or in any format.

**Tests.** `TestADraftEndsNoRepairOfWhatOnlyOneBaseHas` and `TestAPreviewPinsNothing`.
