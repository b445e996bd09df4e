package retirement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

var names = []string{"a", "a/b", "a/bc", "ab", "b", "record/worksite/1", "tak/m1", "record/victim/1", "Records/Hazards/1/@bo/status"}

func drawNext(r *rand.Rand, last *Order) *Order {
	o := last.Next(r.Uint64())
	for range r.IntN(4) {
		name, owner := names[r.IntN(len(names))], item.DeviceID(1+r.IntN(2))
		o.Extend(owner, Limit{name[:r.IntN(len(name)+1)], item.Version(1 + r.IntN(20))})
		o.Sums[owner], o.Totals[owner] = r.Uint64()|1, r.Uint32()|1
	}
	if r.IntN(3) == 0 {
		o.StandDown(item.DeviceID(r.IntN(5)))
	}
	return o
}

func TestALaterOrderCoversAllThatAnEarlierOneDoes(t *testing.T) {
	for seed := range uint64(200) {
		r, last := rand.New(rand.NewPCG(seed, 0)), &Order{}
		for range 8 {
			next := drawNext(r, last)
			for _, name := range names {
				if was, is := last.UpTo(1, name), next.UpTo(1, name); is < was || NeverRetired(name) && is != 0 || !next.After(last.ID) {
					t.Fatalf("seed %d: the limit of %s went from %d to %d", seed, name, was, is)
				}
			}
			last = next
		}
	}
}

func TestAnItemIsSparedFromAVersionOn(t *testing.T) {
	o := new(Order).Next(1)
	o.Extend(1, Limit{"a", 10})
	o.Spared[7] = 5
	for version, want := range map[item.Version]bool{0: false, 4: true, 5: false, 10: false, 11: false} {
		if got := o.Covers(1, "a/b", 7, version); got != want {
			t.Errorf("version %d is covered: %v", version, got)
		}
	}
	if !o.Covers(1, "a/c", 8, 10) || o.Covers(2, "a/c", 8, 10) || o.Covers(1, "b", 9, 1) {
		t.Error("the limit is not of one owner and prefix")
	}
}

func TestAnOrderForFiveThousandOwnersIsSmallAndALargerOneIsRefused(t *testing.T) {
	o := new(Order).Next(1)
	for owner := range item.DeviceID(5000) {
		o.Extend(owner, Limit{"", 1_800_000_000 << item.VersionRandomBits})
	}
	if text, err := o.Encode(); err != nil || len(text) > 131_000 {
		t.Fatalf("it has %d bytes: %v", len(text), err)
	}
	for key := range item.Key(20_000) {
		o.Spared[key] = 1 << 50
	}
	if _, err := o.Encode(); !errors.Is(err, ErrTooLarge) {
		t.Fatal(err)
	}
}

func TestAnOrderOfRelease8Opens(t *testing.T) {
	var w wire.Writer
	ID{2, 2}.Write(&w)
	w.Raw([]byte{0, 0, 1}) // no limits, nothing spared, and one device that is stood down
	w.Fixed(7, 4)
	if got, err := Decode(w); err != nil || got.StoodDown[7] != 1 || got.Includes(ID{1, 1}) || !new(Order).Next(1).Next(2).Includes(ID{1, 1}) {
		t.Errorf("it is %+v: %v", got, err)
	}
}

// Bug 3246.
func TestAnOrderHasOnlyTheFieldsThatRelease8Reads(t *testing.T) {
	o := new(Order).Next(1).Next(2)
	o.StandDown(7)
	o.Spared[9] = 5
	text, _ := o.Encode()
	r := wire.NewReader(text)
	ReadID(&r)
	r.Uint(0) // limits
	spared := map[item.Key]item.Version{}
	for range r.Uint(9) {
		key := item.Key(r.Fixed(8))
		spared[key] = item.Version(r.Uint(9))
	}
	if r.Uint(1) != 1 || r.Fixed(4) != 7 || !r.OK() || r.More() || spared[9] != 5 {
		t.Errorf("it cannot read % x", text)
	}
}

func office(t testing.TB, seed byte) (*identity.Incident, *identity.Identity) {
	random := rand.NewChaCha8([32]byte{seed})
	incident, err := identity.NewIncident("test", random)
	if err != nil {
		t.Fatal(err)
	}
	id, err := incident.Enroll("ada", random)
	if err != nil {
		t.Fatal(err)
	}
	return incident, id
}

func TestOnlyTheOfficesWholeOrderOpens(t *testing.T) {
	own, id := office(t, 1)
	other, _ := office(t, 2)
	text, _ := drawNext(rand.New(rand.NewPCG(3, 0)), &Order{}).Encode()
	signed := own.SignOrder(text)
	if _, err := Open(id, signed); err != nil {
		t.Fatal(err)
	}
	bad := map[string][]byte{"another incident's": other.SignOrder(text), "unsigned": text}
	for at := range signed {
		flipped := append([]byte{}, signed...)
		flipped[at] ^= 4
		bad[fmt.Sprint("cut at ", at)], bad[fmt.Sprint("changed at ", at)] = signed[:at], flipped
	}
	for what, order := range bad {
		if _, err := Open(id, order); !errors.Is(err, ErrNotOffice) {
			t.Errorf("%s gave %v", what, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	r, o := rand.New(rand.NewPCG(1, 0)), &Order{}
	for range 6 {
		o = drawNext(r, o)
		o.Spared[item.Key(r.Uint64())] = 3
		text, _ := o.Encode()
		if again, err := Decode(text); err != nil || !reflect.DeepEqual(again, o) {
			f.Fatalf("%+v came back as %+v: %v", o, again, err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		o, err := Decode(text)
		if err != nil {
			return
		}
		encoded, err := o.Encode()
		again, _ := Decode(encoded)
		if err == nil && (again == nil || again.ID != o.ID || !reflect.DeepEqual(again.Limits, o.Limits) || !reflect.DeepEqual(again.Spared, o.Spared)) {
			t.Fatalf("%+v came back as %+v", o, again)
		}
	})
}
