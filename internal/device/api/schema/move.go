package schema

// Imported counts what an import did with a file's versions.
type Imported struct {
	Fresh   int      `json:"fresh"`             // new to this device
	News    int      `json:"news,omitempty"`    // of those, the ones that it had not even listed
	Known   int      `json:"known"`             // already here, or superseded
	Refused int      `json:"refused"`           // forged, damaged or without room
	Reasons []string `json:"reasons"`           // for the first few refusals
	Revoked []string `json:"revoked,omitempty"` // the devices that it names, if the file is a revocation
}

// Restored is Imported for a device's own versions.
type Restored struct {
	Imported
	WithoutBackup int `json:"without_backup"` // its own current versions that no second device holds yet
	// IncidentKey is public. It tells the incident's versions from those of another, whose devices may have the same names.
	IncidentKey []byte `json:"incident_key"`
}

// Handover says how much that only this device's group holds is still to be copied out.
type Handover struct {
	Safe      bool  `json:"safe"` // to switch off
	Items     int   `json:"items"`
	Left      int   `json:"left"`
	BytesLeft int64 `json:"bytes_left"`
	Outsiders int   `json:"outsiders"` // devices in reach that may take it

	Missing []string `json:"missing"` // OWNER/NAME of the first few that are left
	Queued  int      `json:"queued"`  // of those left, writes that wait in the outbox
	Refused int      `json:"refused"` // and those that it keeps because they were refused
	Leaving int      `json:"leaving"` // devices in reach that do not count, since they hand over too, are low or have no sound disk
	Full    int      `json:"full"`    // devices in reach that have no room for the copies

	Unreadable int `json:"unreadable,omitempty"` // of those left, the bodies that the disk fails to read
	Doubted    int `json:"doubted,omitempty"`    // and those that may be outdated, since the device lacks news
}
