package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/knownbug"
)

func TestASpareThatIsNoNeighbourIsNotCalledRevoked(t *testing.T) {
	t.Parallel()
	const post, lost = 0, 3
	sc := simtest.Row(4, simtest.Hop, 100)
	sc.Seed = seed
	office := begin(t, sc).withBase()
	office.enroll(post)
	office.revoke(lost, post)
	office.RunFor(20 * time.Second)
	office.replace(lost, lost)
	isTrusted := func() bool { return !office.inFleet(post, lost).Revoked }
	if !office.RunUntil(30*time.Second, isTrusted) {
		knownbug.Expect(t, 3146, "^it is called revoked$").Error("it is called revoked")
	}
	office.Within(2*time.Minute, "the spare counts", isTrusted)
}
