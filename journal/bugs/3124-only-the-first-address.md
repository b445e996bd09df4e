# 3124. Devices that IP joins never met

**Fixed for a seed that has moved. Open for an interface with several addresses.** **Found** by a model testing networks from outside, on real processes.

**Cause.** A device without seeds never tried the addresses at which it had met others, since on a bridged mesh each such try floods. So a seed that came back with a new address stayed alone. And a device announces only the first address of each family, which others may not reach though they reach a later one.

**Fix** (`overlay/search.go`). After its address has changed, a device tries those addresses, one at a time, until it hears an announcement.

**Test.** `TestASeedWithANewAddressFindsTheOthers`.
