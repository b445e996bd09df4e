package mobility

import (
	"bytes"
	"io"
	"strconv"
)

// Write writes the movement in BonnMotion's format, losing no precision.
func (m Movement) Write(w io.Writer) error {
	var line []byte
	for _, p := range m {
		line = line[:0]
		for _, at := range p {
			line = appendField(appendField(appendField(line, at.T), at.X), at.Y)
		}
		line[len(line)-1] = '\n'
		if _, err := w.Write(line); err != nil {
			return err
		}
	}
	return nil
}

// appendField adds a number and a space. Like BonnMotion it always writes a decimal point.
func appendField(line []byte, v float64) []byte {
	start := len(line)
	line = strconv.AppendFloat(line, v, 'f', -1, 64)
	if bytes.IndexByte(line[start:], '.') < 0 {
		line = append(line, ".0"...)
	}
	return append(line, ' ')
}
