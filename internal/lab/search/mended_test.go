package search

import (
	"testing"

	"example.com/cairn/internal/testing/longtest"
)

// A change to the node may redraw these seeds, so the bugs of the product have stories too.
func TestSeedsThatOnceFailed(t *testing.T) {
	longtest.Slow(t)
	for _, s := range []Search{
		{First: 52202551, Order: true},                          // bug 1331
		{First: 93009487, Wide: true},                           // bug 1802
		{First: 53008800, Wide: true},                           // bug 1332
		{First: 711, Wide: true},                                // a base stood for a write that a crash took before its receipt was synced
		{First: 91700171, Order: true},                          // a plain deletion passes a queued write whose base is outdated
		{First: 91700392, Order: true},                          // a version that was not named is signed again, and then named
		{First: 1752},                                           // bug 1382
		{First: 51008882, Wide: true},                           // an older version arrives just as a start pins a pending one
		{First: 54200246, Chain: true},                          // a deletion replaces a write that is pending on an image
		{First: 54200363, Chain: true},                          // bug 1333
		{First: 54200757, Chain: true},                          // bug 1333
		{First: 1890},                                           // bug 1133
		{First: 54202008, Chain: true},                          // bug 1133
		{First: 54405092, Chain: true},                          // bug 1133
		{First: 54407741, Chain: true},                          // bug 1412
		{First: 65018015, Order: true},                          // bug 1413
		{First: 65018843, Order: true},                          // bug 1414
		{First: 54406194, Chain: true},                          // bug 1425
		{First: 54402820, Chain: true},                          // bug 1426
		{First: 65007288, Order: true},                          // bug 1427
		{First: 54409125, Chain: true},                          // bug 1428
		{First: 71003273, Order: true},                          // bug 1504
		{First: 71006093, Order: true},                          // bug 1504
		{First: 69012687, Order: true},                          // bug 1473
		{First: 65004572, Order: true},                          // a device answers a greeting, and is wiped
		{First: 65012572, Order: true},                          // or put back
		{First: 91001824, Wide: true},                           // or crashes: bug 1675
		{First: 92001051, Wide: true},                           // bugs 1676 and 1677
		{First: 93009242, Wide: true},                           // bug 1800
		{First: 74200841, Wide: true, Holders: true},            // bug 1506
		{First: 4003, Holders: true, Shift: true},               // bug 1940
		{First: 18300145, Order: true},                          // bug 1941
		{First: 19430301, Order: true},                          // bug 1942
		{First: 19431420, Order: true},                          // bug 1944
		{First: 93009456, Wide: true},                           // bug 1801
		{First: 19420046, Wide: true, Sites: true, Shift: true}, // bug 1943
		{First: 19420079, Wide: true, Sites: true, Shift: true}, // bug 1943
		{First: 64122, Wide: true, Sites: true, Shift: true},    // bug 2220
		{First: 187, Sites: true},                               // bug 2221
	} {
		s.Seeds = 1
		expectNoFailure(t, s)
	}
}
