package identity

// Peer is an enrolled device that has proved who it is. It may have been revoked since.
type Peer struct {
	Device string
	Key    [32]byte
}

// Peer returns this device as others know it.
func (id *Identity) Peer() Peer { return Peer{id.Device, publicOf(id.key)} }
