package archive

import (
	"bufio"
	"io"
)

// Count reads an export file of any incident to its end, and counts its versions. It checks no signature.
func Count(r io.Reader) (versions int, err error) {
	file := bufio.NewReader(r)
	if _, err := file.ReadSlice('\n'); err != nil {
		return 0, cutShort(err)
	}
	for ; ; versions++ {
		if _, sealed, err := readRecord(file); err != nil || len(sealed) == 0 {
			return versions, err
		}
	}
}
