package identity

import (
	"crypto/ed25519"

	"example.com/cairn/internal/model/item"
)

// IncidentKey returns the public key with which its incident has certified all its devices.
func (id *Identity) IncidentKey() []byte { return id.incidentKey[:] }

// IsSignerEnrolled reports whether the incident with this public key has certified a commit's signer. Names do not tell, since two incidents may use the same.
func IsSignerEnrolled(incidentKey []byte, c *item.Commit) bool {
	return len(incidentKey) == ed25519.PublicKeySize && ed25519.Verify(incidentKey, certifiedFor(tierOf(c.Version), c.Owner, c.PublicKey), c.Certificate[:])
}
