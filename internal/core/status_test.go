package core_test

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/wire"
)

func TestANeighbourThatOwnsAnItemIsNamedAsSoonAsItIsHeard(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(2, simtest.Together, 100))
	for range 4 { // some beacons carry the name anyway
		s.RunFor(23 * time.Second)
		restart(s, backup)
		s.Within(time.Minute, "the owner is heard", func() bool { return len(s.Status(backup).Neighbours) > 0 })
		if name := s.Status(backup).Neighbours[0].Name; name != s.Identities[owner].Device {
			t.Errorf("it is called %s", name)
		}
	}
}

func TestAPositionDoesNotOutlastAPause(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(2, simtest.Together))
	s.RunFor(10 * time.Second)
	woken := s.Clock(backup)
	woken.Running += time.Minute
	if before, after := s.Status(backup).Place, s.Node(backup).Status(woken).Place; !before.Known || after.Known {
		t.Errorf("it was at %v, and a minute later at %v", before, after)
	}
}

// frameOfFormat seals an empty frame as a build that speaks another format would.
func frameOfFormat(t *testing.T, sender *identity.Identity, format byte) []byte {
	block, err := aes.NewCipher(sender.RadioKey[:])
	if err != nil {
		t.Fatal(err)
	}
	aead, err := cipher.NewGCMWithTagSize(block, 12)
	if err != nil {
		t.Fatal(err)
	}
	header := wire.Writer{format}
	header.Fixed(uint64(sender.DeviceID), 4)
	header.Fixed(1, 8)
	covered := []byte{format}
	if format == 1 {
		covered = nil
	}
	return aead.Seal(slices.Clone(header), header[1:], make([]byte, 3), covered)
}

func TestADeviceOfAnotherRadioFormatIsReportedByName(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(2, simtest.Together, 100))
	for format, advice := range map[byte]string{1: "Upgrade Cairn on that device.", 200: "Upgrade Cairn on this device."} {
		s.Overhear(backup, frameOfFormat(t, s.Identities[owner], format))
		s.Step()
		status := s.Status(backup)
		if risks := strings.Join(status.Risks, " "); !strings.HasPrefix(risks, s.Identities[owner].Device) || !strings.HasSuffix(risks, advice) {
			t.Errorf("format %d is reported as %q", format, risks)
		}
		if status.Counters["frames_foreign"] > 0 {
			t.Errorf("format %d is taken for another incident's", format)
		}
		if s.RunFor(61 * time.Second); len(s.Status(backup).Risks) > 0 {
			t.Errorf("a minute later the risks are %q", s.Status(backup).Risks)
		}
	}
}
