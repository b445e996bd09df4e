# 1641. The urgent banner ignored a TAK cancellation from another device

**Found** as a lead in the page's code, and reproduced in Chromium.

**Cause.** The emergency stays an urgent item of its first device. The map asked which word stands, and the banner did not. The cancellation, which is urgent too, raised a banner of its own.

**Fix.** A listing says `ended` of an urgent event that is replaced or is an ending, by the map's rule, and the banner leaves those out. An emergency in a dispute keeps its banner, and so does one that goes on in an item without the urgent mark.

**Test.** `TestATAKEmergencyHasItsBannerUntilAnotherDeviceCancelsIt`.
