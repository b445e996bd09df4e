package scenario

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"io"
)

// Hash returns 16 hex digits that stand for the scenario's content, however its
// files were spelled. It makes one pass over the operations.
func (s *Scenario) Hash() (string, error) {
	sum := sha256.New()
	buffered := bufio.NewWriterSize(sum, 1<<16)
	for _, write := range []func(io.Writer) error{s.writeSettings, s.Movement.Write, s.writeItems, s.writeFaults, s.writeForecasts, s.writeLinks, s.writeDevices, s.writeSites, s.writeOps} {
		if err := write(buffered); err != nil {
			return "", err
		}
	}
	err := buffered.Flush()
	return hex.EncodeToString(sum.Sum(nil)[:8]), err
}
