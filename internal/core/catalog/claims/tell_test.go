package claims

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
)

// Bug 1810. Its neighbours can answer each of these claims, but none on Nobody.
func TestClaimsThatAJamsRoomLeavesUntoldTakeMoreRoomBeforeTheyStandForAll(t *testing.T) {
	const jammedRoom = 64
	for subjects, fit := range map[item.DeviceID]bool{12: true, 100: false} {
		table, alarmed, toldAt := Table{Beyond: func(item.DeviceID, time.Duration) Owners { return All() }}, false, map[item.DeviceID]time.Duration{}
		for now := start; now < start+time.Minute; now += 6 * time.Second {
			for subject := range subjects {
				table.Raise(now, Claim{Subject: 1 + subject, First: now - DoubtAfter, AsOf: start, Lacking: All(), Below: item.MaxVersion, Renewed: now, Ripe: true})
			}
			told := table.Tell(now, jammedRoom)
			alarmed = alarmed || slices.ContainsFunc(told, func(c Claim) bool { return c.Subject == Nobody })
			for _, c := range told {
				toldAt[c.Subject] = now
			}
			for subject := range subjects {
				if now > max(toldAt[1+subject], toldAt[Nobody], start)+Lasts {
					t.Fatalf("at %v, a doubt has lapsed among the hearers", now-start)
				}
			}
		}
		if alarmed == fit {
			t.Errorf("with %d claims, it told a claim on nobody: %v", subjects, alarmed)
		}
	}
}
