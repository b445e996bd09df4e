package bundle

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"example.com/cairn/internal/storage/disk"
)

// Kind is files that may share a bundle.
type Kind struct {
	Suffix string // of their names, from the last dot
	Loose  int    // so many loose ones are bundled
	Erase  bool   // what is removed is always erased; otherwise only what Condemn names
	// Waits lets a new one stay in memory until it is synced or bundled, once the folder has bundles.
	// Making and removing a file costs the disk more than its bytes.
	Waits bool
}

// Rules say which files are bundled.
type Rules struct {
	Kinds []*Kind
	Small func(name string) bool
}

// Damaged is what a bundle's name says without its table.
type Damaged struct {
	File       string
	Kind       *Kind
	Size       int
	HasRemoved bool // some of its members are gone
}

// Set is what is known of one folder's bundles. Any number of callers may read through it beside one that does all else.
type Set struct {
	// Damaged and Unreadable are the bundles whose tables Load could not use. It has left them alone.
	Damaged, Unreadable []Damaged

	rules   Rules
	names   *disk.Names
	bundles []*bundle
	number  uint64 // the highest so far
	loose   map[*Kind]map[string]bool

	unfiled                []*bundle // their names are behind
	extra                  []string  // files that Load found to be left over
	moved                  bool      // a place that is to be given up may still be its file's only durable one
	synced, unsure         bool      // the last sync of the folder has succeeded; has failed
	reserved, reserveTried bool      // see reserve.go
	removed                []id      // since the last that succeeded

	mu      sync.Mutex // guards these two, and the names of bundles' files
	members map[string]*member
	waiting map[string]*[]byte // these count as loose
}

// Load reads the tables of a folder's bundles. It changes nothing: what a crash has left twice goes with the next SyncDir.
func Load(folder disk.FS, names *disk.Names, rules Rules) (*Set, error) {
	files, err := folder.List()
	if err != nil {
		return nil, err
	}
	s := &Set{rules: rules, names: names, loose: map[*Kind]map[string]bool{}, members: map[string]*member{}, waiting: map[string]*[]byte{}}
	for _, kind := range rules.Kinds {
		s.loose[kind] = map[string]bool{}
	}
	sizes, byID := map[string]int{}, map[id]*bundle{}
	for _, file := range files {
		if b, ok := parseName(file.Name, rules.Kinds); ok {
			if err := s.load(folder, b, file.Size, byID); err != nil {
				return nil, err
			}
		} else if file.Name == reserveName {
			s.reserved = file.Size == reserveBytes
		} else {
			s.noteLoose(file.Name)
			sizes[file.Name] = file.Size
		}
	}
	slices.SortStableFunc(s.bundles, func(a, b *bundle) int { return cmp.Compare(a.number, b.number) })
	for _, b := range s.bundles {
		for _, m := range b.members {
			if m.alive() {
				s.enter(m, sizes)
			}
		}
		s.noteDeaths(b)
	}
	return s, nil
}

func (s *Set) load(folder disk.FS, b *bundle, size int, byID map[id]*bundle) error {
	if s.number = max(s.number, b.number); size == 0 { // a removal that was being made again
		s.extra = append(s.extra, b.file)
		return nil
	}
	if same := byID[b.id]; same != nil { // a rename that was being made again
		same.dead |= b.dead & (1<<len(same.members) - 1)
		s.extra = append(s.extra, b.file)
		s.reliesOn(same.file)
		return nil
	}
	start, err := folder.ReadPart(b.file, 0, maxTableBytes)
	switch {
	case b.readTable(start) == nil:
		s.bundles, byID[b.id] = append(s.bundles, b), b
	case err == nil:
		s.Damaged = append(s.Damaged, Damaged{b.file, b.kind, size, b.dead != 0})
	case disk.IsGone(err):
		s.Unreadable = append(s.Unreadable, Damaged{b.file, b.kind, size, b.dead != 0})
		s.names.Haunt() // it may be readable at a later start, with members that would have been removed by then
	default:
		return err
	}
	return nil
}

// enter makes a member the place of its name, unless a whole loose file or an earlier bundle is that.
func (s *Set) enter(m *member, sizes map[string]int) {
	size, isLoose := sizes[m.name]
	switch earlier := s.members[m.name]; {
	case earlier != nil:
		m.in.dead |= m.bit
		s.reliesOn(earlier.in.file)
	case isLoose && size == int(m.size):
		m.in.dead |= m.bit
		s.reliesOn(m.name)
	case isLoose:
		s.extra = append(s.extra, m.name)
		delete(s.loose[m.in.kind], m.name)
		s.reliesOn(m.in.file)
		fallthrough
	default:
		s.members[m.name] = m
	}
}

// reliesOn has a file's name made durable before its double goes. A killed process may have left it unsynced.
func (s *Set) reliesOn(file string) {
	s.moved = true
	s.names.Changed(file)
}

// kindOf returns nil for a file that Tidy leaves loose.
func (s *Set) kindOf(name string) *Kind {
	for _, kind := range s.rules.Kinds {
		if strings.HasSuffix(name, kind.Suffix) && s.rules.Small(name) {
			return kind
		}
	}
	return nil
}

func (s *Set) noteLoose(name string) {
	if kind := s.kindOf(name); kind != nil {
		s.loose[kind][name] = true
	}
}

func (s *Set) forgetLoose(name string) {
	for _, kind := range s.rules.Kinds {
		delete(s.loose[kind], name)
	}
	s.setWaiting(name, nil)
}

// mayWait reports whether a new file need not be written yet.
func (s *Set) mayWait(name string) bool {
	kind := s.kindOf(name)
	return kind != nil && kind.Waits && s.synced && len(s.bundles) > 0 && len(s.waiting) < 2*kind.Loose &&
		!s.loose[kind][name] && !s.Has(name) && !slices.Contains(s.extra, name)
}

func (s *Set) setWaiting(name string, data *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.waiting, name); data != nil {
		s.waiting[name] = data
	}
}

// Has reports whether a file is in a bundle.
func (s *Set) Has(name string) bool { return s.members[name] != nil }

// place makes m the place of a name, or none if it is nil. The member that was is given up.
func (s *Set) place(name string, m *member) {
	old := s.members[name]
	s.mu.Lock()
	if delete(s.members, name); m != nil {
		s.members[name] = m
	}
	s.mu.Unlock()
	if old != nil {
		old.in.dead |= old.bit
		s.noteDeaths(old.in)
	}
}

func (s *Set) noteDeaths(b *bundle) {
	b.erase = b.erase || b.kind.Erase && b.dead != 0
	if (b.dead != b.filed || b.empty()) && !slices.Contains(s.unfiled, b) {
		s.unfiled = append(s.unfiled, b)
	}
}

func (s *Set) setFile(b *bundle, file, next string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b.file, b.next = file, next
}
