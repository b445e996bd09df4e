package bundle

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

const (
	suffix = ".bundle"
	// maxMembers gives each a bit in the name, and maxBytes bounds what is rewritten to erase one.
	maxMembers, maxBytes = 64, 64 << 10
	maxTableBytes        = maxMembers * 128
)

var errBadTable = errors.New("the bundle's table is damaged")

// bundle is one file: a line "NAME SIZE" for each member, an empty line, and then their contents.
type bundle struct {
	id
	kind    *Kind
	members []*member
	bytes   int
	dead    uint64 // a bit for each member that is gone
	filed   uint64 // as the file's name has it
	renamed bool   // the table has outdated names
	erase   bool   // it has bytes that must not stay

	file, next string // its name, and the one that it may be taking just now
}

// id is in a bundle's name: NUMBER-CHECKSUM_DEAD.KIND.bundle. The checksum is the table's.
type id struct {
	number   uint64
	checksum uint32
}

type member struct {
	name     string
	in       *bundle
	bit      uint64
	at, size int32
}

func (m *member) alive() bool { return m.in.dead&m.bit == 0 }

// bytes is what it takes of its bundle, with its line in the table.
func (m *member) bytes() int { return int(m.size) + len(m.name) + len(" 1234\n") }

func (b *bundle) empty() bool { return b.dead == 1<<len(b.members)-1 }

func (b *bundle) name() string {
	return fmt.Sprintf("%d-%08x_%x%s%s", b.number, b.checksum, b.dead, b.kind.Suffix, suffix)
}

// IsBundle reports whether a file has the name of one.
func (r Rules) IsBundle(name string) bool {
	_, ok := parseName(name, r.Kinds)
	return ok
}

func parseName(name string, kinds []*Kind) (*bundle, bool) {
	for _, kind := range kinds {
		if stem, ok := strings.CutSuffix(name, kind.Suffix+suffix); ok {
			b := &bundle{kind: kind, file: name}
			_, err := fmt.Sscanf(stem, "%d-%x_%x", &b.number, &b.checksum, &b.dead)
			b.filed = b.dead
			return b, err == nil && b.name() == name
		}
	}
	return nil, false
}

// content is a file on its way into a bundle.
type content struct {
	name string
	data []byte
}

// compose returns a bundle of these files, with every member alive, and the parts of its file.
func compose(number uint64, kind *Kind, files []content) (*bundle, [][]byte) {
	parts := make([][]byte, 1, 1+len(files))
	for _, f := range files {
		parts = append(parts, f.data)
		parts[0] = fmt.Appendf(parts[0], "%s %d\n", f.name, len(f.data))
	}
	parts[0] = append(parts[0], '\n')
	b := &bundle{id: id{number, crc32.ChecksumIEEE(parts[0])}, kind: kind, bytes: len(parts[0])}
	for _, f := range files {
		b.add(f.name, len(f.data))
	}
	b.file = b.name()
	return b, parts
}

func (b *bundle) add(name string, size int) {
	b.members = append(b.members, &member{name, b, 1 << len(b.members), int32(b.bytes), int32(size)})
	b.bytes += size
}

// readTable takes the members from the start of the bundle's file.
func (b *bundle) readTable(start []byte) error {
	lines, _, found := bytes.Cut(start, []byte("\n\n"))
	if b.bytes = len(lines) + 2; !found || crc32.ChecksumIEEE(start[:b.bytes]) != b.checksum {
		return errBadTable
	}
	for line := range strings.SplitSeq(string(lines), "\n") {
		name, number, _ := strings.Cut(line, " ")
		size, err := strconv.ParseUint(number, 10, 16)
		if err != nil || len(b.members) == maxMembers || !strings.HasSuffix(name, b.kind.Suffix) || strings.Contains(name, "/") {
			return errBadTable
		}
		b.add(name, int(size))
	}
	b.dead &= 1<<len(b.members) - 1
	return nil
}
