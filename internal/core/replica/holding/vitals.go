package holding

// Vitals returns the saved versions that may be lost with this device, and its room for further backups. It goes through all pins.
func (h *Holder) Vitals() (onlyHere int, roomBytes int64) {
	if h.Now >= h.Intake.fullUntil {
		roomBytes = h.Shelf.backupAllowance() - h.Shelf.backupBytes()
	}
	return h.spread.onlyHere().Items, roomBytes
}
