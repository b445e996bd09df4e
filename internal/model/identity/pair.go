package identity

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"

	"example.com/cairn/internal/model/wire"
)

// Two devices that have each other's introduction share a secret. A tag under that is far shorter than a signature.

func (id *Identity) pairKey() *ecdh.PrivateKey {
	seed, _ := hkdf.Key(sha256.New, id.key.Seed(), nil, "cairn pair key", 32) // fails only for lengths far beyond this
	key, _ := ecdh.X25519().NewPrivateKey(seed)                               // any 32 bytes are one
	return key
}

func introduced(pairKey []byte) []byte { return append([]byte("pair key\n"), pairKey...) }

// Introduce appends this device's introduction, which is always the same.
func (id *Identity) Introduce(w *wire.Writer) {
	key := id.pairKey().PublicKey().Bytes()
	w.Raw(key)
	id.Attest(w, introduced(key))
}

// ReadIntroduction takes another device's, and returns the secret that only the two know.
func (id *Identity) ReadIntroduction(r *wire.Reader) (peer Peer, secret []byte, ok bool) {
	theirs, err := ecdh.X25519().NewPublicKey(r.Raw(32))
	if err != nil {
		return peer, nil, false
	}
	if peer.Device, peer.Key, ok = id.ReadAttester(r, introduced(theirs.Bytes())); !ok {
		return peer, nil, false
	}
	secret, err = id.pairKey().ECDH(theirs)
	return peer, secret, err == nil
}
