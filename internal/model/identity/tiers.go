package identity

import (
	"crypto/ed25519"
	"fmt"

	"example.com/cairn/internal/model/item"
)

// The versions that no clock reaches are cut into tiers. A key of generation N has certificates for the first N, and a commit
// carries the one for its version. So whatever a finder signs, the replacement has numbers left above it.
const (
	tiers    = 64
	tierSize = (item.MaxVersion - item.MaxUnsignedVersion) / tiers
)

// tierOf counts from 0, which also has all the ordinary versions.
func tierOf(v item.Version) int {
	return int(min((max(v, item.MaxUnsignedVersion)-item.MaxUnsignedVersion)/tierSize, tiers-1))
}

// certifiedFor returns what the incident signs to let a key sign the versions of a tier.
func certifiedFor(tier int, device string, key [32]byte) []byte {
	if tier == 0 {
		return certified(device, key)
	}
	return append(fmt.Appendf(nil, "cairn tier %d\n", tier), certified(device, key)...)
}

func (in *Incident) certifyTiers(id *Identity) {
	for tier := 1; tier < min(id.Generation(), tiers); tier++ {
		id.higherTiers = append(id.higherTiers, ed25519.Sign(in.key, certifiedFor(tier, id.Device, publicOf(id.key))))
	}
}

// certificateFor returns the ordinary certificate for a version beyond the device's tiers, which nobody then accepts.
func (id *Identity) certificateFor(v item.Version) [64]byte {
	if tier := tierOf(v); tier > 0 && tier <= len(id.higherTiers) {
		return [64]byte(id.higherTiers[tier-1])
	}
	return id.certificate
}

func (id *Identity) hasSoundTiers() bool {
	for n, certificate := range id.higherTiers {
		if !ed25519.Verify(id.incidentKey[:], certifiedFor(n+1, id.Device, publicOf(id.key)), certificate) {
			return false
		}
	}
	return true
}
