package tak

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
)

// firstAge is that of a version's word, which a change of urgency does not renew.
func firstAge(age time.Duration, same *client.SameAs) time.Duration {
	if same != nil {
		age += millis(same.EarlierMs)
	}
	return age
}

// agedAs returns a word with the age of its entry in the catalog.
func agedAs(word cot.Word, listed client.Item) cot.Word {
	return word.Aged(firstAge(millis(listed.AgeMs), listed.SameAs), !listed.AgeAtLeast && !listed.AgeGuessed)
}

func restsOnAges(all map[itemID]record) bool {
	for _, r := range all {
		for _, old := range all {
			if r.word.RestsOnAges(old.word) {
				return true
			}
		}
	}
	return false
}

// followAges keeps the clients in step with the map when a guessed age gives way to a measured one.
func (s *Server) followAges(ctx context.Context) error {
	for _, subject := range s.shared.subjectsThat(restOnAges) {
		if err := s.ageAnew(ctx, subject); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) ageAnew(ctx context.Context, subject string) error {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	all := s.shared.records(subject)
	stood := cot.Standing(all.words())
	for i, r := range all {
		if _, waits := s.unsaved[r.word.Name]; waits && r.word.Owner == s.self {
			continue
		}
		listed, err := s.device.Entry(ctx, r.word.Owner, r.word.Name)
		if err != nil {
			return err
		}
		if listed.Version == s.versions[idOf(r.word)].known {
			all[i].word = agedAs(r.word, listed)
		}
	}
	if !slices.EqualFunc(stood, cot.Standing(all.words()), cot.Word.Is) {
		for _, r := range all {
			s.shared.put(r)
		}
	}
	return s.nameEarlier(ctx, all)
}

// nameEarlier stores this device's words again with the names of those that only their ages show them to replace.
func (s *Server) nameEarlier(ctx context.Context, all records) (failed error) {
	for _, r := range all {
		if _, waits := s.unsaved[r.word.Name]; waits || r.word.Owner != s.self || !r.isHere() || r.displaced != 0 || r.isRevoked {
			continue
		}
		if named, needed := r.word.NamingEarlier(all.words()); needed {
			again := *r.entry
			again.word, again.made = named, named.Born()
			failed = errors.Join(failed, s.write(ctx, &again))
		}
	}
	return failed
}
