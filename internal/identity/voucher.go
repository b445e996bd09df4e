package identity

import (
	"crypto/ed25519"
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// Vouch appends an exchange key, with the proof that this enrolled device has chosen it.
func (id *Identity) Vouch(w *wire.Writer, exchangeKey []byte) {
	key := publicOf(id.key)
	w.Bytes(exchangeKey)
	w.String(id.Device)
	w.Raw(key[:])
	w.Raw(id.certificate[:])
	w.Raw(ed25519.Sign(id.key, id.vouched(exchangeKey)))
}

// ReadVouched takes what Vouch appended. It fails unless the device is enrolled, and its key is not revoked by l.
func (id *Identity) ReadVouched(r *wire.Reader, l List) (exchangeKey []byte, ok bool) {
	exchangeKey, device := r.Bytes(wire.MaxMessageBytes), r.String(item.MaxOwnerBytes)
	key, certificate, signature := r.Raw(ed25519.PublicKeySize), r.Raw(ed25519.SignatureSize), r.Raw(ed25519.SignatureSize)
	return exchangeKey, r.OK() && !l.Revokes(device, [32]byte(key)) &&
		id.passed.verify(id.incidentKey, certified(device, [32]byte(key)), [64]byte(certificate)) &&
		ed25519.Verify(key, id.vouched(exchangeKey), signature)
}

func (id *Identity) vouched(exchangeKey []byte) []byte {
	return slices.Concat([]byte("cairn exchange key\n"), id.incidentKey[:], exchangeKey)
}
