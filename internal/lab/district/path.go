package district

// OnPath returns what so many bytes take of a link over IP, with the headers of TLS, TCP and IP.
func OnPath(bytes int) int {
	const record, segment, segmentHeaders = 26, 1400, 52
	return bytes + record + segmentHeaders*((bytes+record+segment-1)/segment)
}
