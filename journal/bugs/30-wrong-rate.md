# 30. A wrong rate takes the link down for ever

**Found** by a model that checked the release from outside.

**Showed.** With a rate of 3 Mbit/s, each retry took the link down.

**Cause.** The script checked only the rate's form, and retried whatever Linux refused.

**Fix.** Rates and channels are checked before the link is touched, and the third refusal stops the script.

**Tried.** Stopping at the first would keep a device off the air when the country is not yet known. See [staying up](../staying-up.md).

**Cost.** None was measured.

**Test.** `TestStayJoined`. `radio_settings` failed at 41fce4a, and holds now.
