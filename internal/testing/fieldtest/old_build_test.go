package fieldtest

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
)

// oldFrame is the envelope that every build shares, around nothing.
func (d *device) oldFrame(format byte, key [32]byte) []byte {
	block, err := aes.NewCipher(key[:])
	d.check(err)
	aead, err := cipher.NewGCMWithTagSize(block, 12)
	d.check(err)
	header := binary.BigEndian.AppendUint32([]byte{format}, uint32(item.IDOf(d.name)))
	header = binary.BigEndian.AppendUint64(header, 1)
	return append(header, aead.Seal(nil, header[1:], make([]byte, 3), header[:1])...)
}

func TestAnOldBuildIsNamedAfterARevocation(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "old"})
	ada, old := f.addDevice("ada", "flood"), f.enroll("old", "flood")
	f.enroll("lost", "flood")
	f.run(f.path("cairn"), "revoke", "lost", "--incident", f.path("flood"), "--out", f.path("list"))
	f.run("ip", "netns", "exec", ada.namespace, f.path("cairn"), "import", f.path("list"))
	id, err := identity.Load(f.path("old.id"))
	f.check(err)
	index := strings.TrimSpace(f.run("ip", "netns", "exec", old.namespace, "cat", "/sys/class/net/radio0/ifindex"))
	// An old build has the first key, or an earlier list, which it offers in the lobby.
	for format, key := range map[byte][32]byte{4: id.RadioKey, 3: sha256.Sum256(append([]byte("cairn lobby\n"), id.RadioKey[:]...))} {
		f.eventually("ada names the old build", func() bool {
			if conn, err := old.dial(t.Context(), "udp6", "[ff02::1%"+index+"]:7440"); err == nil {
				conn.Write(old.oldFrame(format, key))
				conn.Close()
			}
			return ada.blames(fmt.Sprint("speaks radio format ", format))
		})
	}
}
