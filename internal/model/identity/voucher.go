package identity

import (
	"slices"

	"example.com/cairn/internal/model/wire"
)

// Vouch appends an exchange key, with the proof that this enrolled device has chosen it.
func (id *Identity) Vouch(w *wire.Writer, exchangeKey []byte) {
	w.Bytes(exchangeKey)
	id.appendProof(w, id.vouched(exchangeKey))
}

// ReadVouched takes what Vouch appended. It fails unless the device is enrolled, and its key is not revoked by l.
func (id *Identity) ReadVouched(r *wire.Reader, l List) (exchangeKey []byte, ok bool) {
	exchangeKey = r.Bytes(wire.MaxMessageBytes)
	device, key, ok := id.readProof(r, id.vouched(exchangeKey))
	return exchangeKey, ok && !l.Revokes(device, key)
}

func (id *Identity) vouched(exchangeKey []byte) []byte {
	return slices.Concat([]byte("cairn exchange key\n"), id.incidentKey[:], exchangeKey)
}
