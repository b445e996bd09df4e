package archive

import (
	"bytes"
	"io"
)

// A device takes a revoked key's version from a neighbour, since that had accepted it. A file is no neighbour, so its exporter
// signs for each such version in a record ahead of it. That is framed as a version, so that an earlier release refuses it and reads on.

const acceptanceStart = "cairn accepted\n"

// witnessesStart begins a record of the same form, with a version's witnesses.
const witnessesStart = "cairn witnesses\n"

// versionHead is what a file says of a version.
type versionHead struct {
	recordHead
	acceptance []byte // see core.Node.Acceptance, or nil
	witnesses  []byte // see core.Node.Witnesses, or nil
	summed     bool   // its record has a checksum, without which it passes for intact
	incident   string // of the file that it was read from
}

func cutAcceptance(content []byte) (acceptance []byte, found bool) {
	return bytes.CutPrefix(content, []byte(acceptanceStart))
}

func writeVersion(w io.Writer, head versionHead, sealed []byte) error {
	if err := writeAhead(w, acceptanceStart, head.acceptance); err != nil {
		return err
	}
	if err := writeAhead(w, witnessesStart, head.witnesses); err != nil {
		return err
	}
	return writeRecord(w, head.recordHead, sealed)
}

func writeAhead(w io.Writer, start string, content []byte) error {
	if content == nil {
		return nil
	}
	return writeRecord(w, recordHead{}, append([]byte(start), content...))
}
