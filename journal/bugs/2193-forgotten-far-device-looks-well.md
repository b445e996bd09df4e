# 2193. A dead device looked well beyond a link, once its site had restarted

**Fixed.** **Found** by [an outside check](../outside-check-of-fleet-and-starts.md). A device died, and the rest of its site restarted within the minute, as at a change of shift. The base showed it as `well` until its word was 15 minutes old.

**Cause.** Word crosses a link seldom, so [the fleet](../fleet.md) counts on the far end to say when a device falls silent. A far end that has restarted knows nothing of that device, and its saying nothing passed for good news.

**Fix.** Word that a far end has told counts only while the same run of it is heard. After that the device is `unheard`. The new run tells of the living anyway, so nothing more is sent.

**Wrong at first.** The far end's run was looked up in the table of devices, which learns it only after a packet's words. Living devices then stayed `unheard`.

**Test.** `TestADeviceThatItsSiteHasForgottenDoesNotLookWellBeyondALink`.
