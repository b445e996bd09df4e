package order_test

import "testing"

func TestAgesThatLinksMayHaveSwappedProveNoOrder(t *testing.T) { // bug 1276
	lower, higher := fork()
	if lower.At, higher.At = higher.At, lower.At; isConflict(resolve(lower, higher)) {
		t.Fatal("the ages prove nothing even without a blur")
	}
	if lower.Blur = higher.At - lower.At; !isConflict(resolve(lower, higher)) {
		t.Error("it is no conflict")
	}
}
