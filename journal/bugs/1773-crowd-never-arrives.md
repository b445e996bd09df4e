# 1773. The handheld test's crowd sometimes never arrives

**Fixed, in the test's set-up.** **Showed** once in the full CI: status never named a full table of stations.

**Wrong guess.** The node gives nl80211 one second, which emulation might outrun. It took at most 0.2 s.

**Cause.** The kernel's own table stayed at one station, by `iw`. NetworkManager takes each new radio before the test moves it into a namespace, and wpa_supplicant then leaves a Wi-Fi Direct device on it. Why that keeps the injected frames from arriving was not traced.

**Fix.** NetworkManager leaves the crowd's radio alone. In short boots that played only this step, the crowd arrived in 1 of 4 before, and in 8 of 8 after.
