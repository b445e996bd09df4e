package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"math/big"
)

// ErrStranger means that a certificate is not that of a device of this incident.
var ErrStranger = errors.New("it is no device of this incident")

// TLSCertificate wraps the device's key, its name and the incident's signature on both. It has no dates, since wall clocks may be anything.
// Nothing that TLS has the key sign can pass for a version: all that Cairn signs begins with its own words.
func (id *Identity) TLSCertificate() (tls.Certificate, error) {
	wrapper := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: id.Device, SerialNumber: hex.EncodeToString(id.certificate[:])},
	}
	der, err := x509.CreateCertificate(rand.Reader, wrapper, wrapper, id.key.Public(), id.key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: id.key}, err
}

// PeerOf checks that the incident has enrolled a certificate's name with its key. TLS checks that the far end has that key.
func (id *Identity) PeerOf(c *x509.Certificate) (Peer, error) {
	key, isOurKind := c.PublicKey.(ed25519.PublicKey)
	signature, err := hex.DecodeString(c.Subject.SerialNumber)
	if !isOurKind || err != nil || !ed25519.Verify(id.incidentKey[:], certified(c.Subject.CommonName, [32]byte(key)), signature) {
		return Peer{}, ErrStranger
	}
	return Peer{c.Subject.CommonName, [32]byte(key)}, nil
}
