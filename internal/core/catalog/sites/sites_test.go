package sites

import (
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

const farOwner, farName = "ada@west", "note"

// device is joined to others only by the messages that a test carries, as over links.
type device struct {
	*Sites
	owed      []store.Index
	hasNoLink bool
}

func (d *device) Reaches(item.DeviceID) bool          { return !d.hasNoLink }
func (d *device) Owe(_ string, i store.Index, _ bool) { d.owed = append(d.owed, i) }
func (d *device) Lags(string) bool                    { return false }
func (d *device) HearsBase() bool                     { return false }
func (d *device) Behind() bool                        { return false }
func (d *device) FeedsChanged()                       {}
func (d *device) Answered(item.Key)                   {}
func (d *device) Arrived(_, _ []store.Index)          {}
func (d *device) IsReliedOn() bool                    { return false }
func (d *device) peer() Peer                          { return Peer{d.self, d.Device} }

func (d *device) Selected(Selection) iter.Seq[store.Index] { return slices.Values([]store.Index{0}) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(name string, run uint32, now time.Duration, version item.Version) *device {
	keys, random, d := rand.NewChaCha8([32]byte{}), rand.New(rand.NewPCG(1, 1)), &device{}
	id := must(must(identity.NewIncident("test", keys)).Enroll(name, keys))
	catalog := must(store.Open(fake.NewPool().NewDisk(1), id, time.Unix(0, 0), 1))
	d.Sites = New(Config{Device: name, Run: run, Store: catalog, Links: link.New(id.DeviceID, random), Host: d, Rand: random, Count: func(string, int) {}}, now)
	d.learn(version)
	return d
}

// learn reports whether the east is owed the version.
func (d *device) learn(version item.Version) (tells bool) {
	i := must(d.Store.Learn(store.Listing{Owner: farOwner, Name: farName, Version: version}))
	defer d.Told(i)
	return d.Tells("van@east", i)
}

func (d *device) tell(now time.Duration, to *device) {
	words := wire.NewReader(d.Words(now, to.peer()))
	to.HearWords(now, d.peer(), &words)
	for talk := d.Talk(now, to.peer(), 1000); talk != nil; talk = d.Talk(now, to.peer(), 1000) {
		r := wire.NewReader(talk)
		to.Hear(now, d.peer(), &r)
	}
}

// ask carries the last device's question along a chain from the base, and the answer back.
func ask(now time.Duration, chain ...*device) {
	down := func() {
		for at := 1; at < len(chain); at++ {
			chain[at-1].tell(now, chain[at])
		}
	}
	down()
	chain[len(chain)-1].Ask(now, 0, true)
	for at := len(chain) - 1; at > 0; at-- {
		chain[at].tell(now, chain[at-1])
	}
	down()
}

func TestAnAnswerPromisesOneSuccessorAndHoldsForOneVersion(t *testing.T) {
	base, van, reader := start("base@all", 1, 0, 1), start("van@east", 1, 0, 1), start("reader@east", 1, 0, 1)
	if base.learn(2) {
		t.Error("an edit that nobody has asked about is told")
	}
	if ask(time.Second, base, van, reader); !reader.Unanswered(0) || len(base.owed) != 1 {
		t.Fatalf("an outdated version has been answered, or the base owes %v", base.owed)
	}
	if reader.learn(2); reader.Unanswered(0) {
		t.Error("the latest version is unanswered")
	}
	if first, second := base.learn(3), base.learn(4); !first || second || !base.Owes("van@east", 0) || base.Owes("van@north", 0) {
		t.Errorf("the first successor is told: %t, and the second: %t; or a comparison would differ from that", first, second)
	}
	if reader.learn(3); !reader.Unanswered(0) {
		t.Error("the answer holds for the successor too")
	}
}

func TestABaseThatIsBehindTheAskerTellsAllUpToTheSuccessor(t *testing.T) {
	base, van, reader := start("base@all", 1, 0, 1), start("van@east", 1, 0, 1), start("reader@east", 1, 0, 3)
	if ask(time.Second, base, van, reader); reader.Unanswered(0) {
		t.Fatal("it is unanswered")
	}
	if told := []bool{base.learn(2), base.learn(3), base.learn(4), base.learn(5)}; !slices.Equal(told, []bool{true, true, true, false}) {
		t.Errorf("of the versions 2 to 5, it tells %v", told)
	}
}

func TestWordCountsWhileItsBeatRisesAndCannotBeKeptAliveByPassingItRound(t *testing.T) {
	base, van, mate := start("base@all", 1, 0, 1), start("van@east", 1, 0, 1), start("mate@east", 1, 0, 1)
	const cutAt = 100 * time.Second
	for now := time.Duration(0); now < cutAt+5*time.Minute; now += time.Second {
		if now <= cutAt {
			base.tell(now, van)
		}
		if now%(20*time.Second) == 0 { // and so has forgotten the last beat
			mate = start("mate@east", 1, now, 1)
		}
		van.tell(now, mate)
		mate.tell(now, van)
		van.Tick(now)
		mate.Tick(now)
		if since := now - cutAt; since < wordLasts-2*time.Second && !(van.Fed() && mate.Fed()) || since > wordLasts && (van.Fed() || mate.Fed()) {
			t.Fatalf("%v after the link's end, the van is fed: %t, and its mate: %t", since, van.Fed(), mate.Fed())
		}
	}
}

func TestABasesNextRunNeedsItsOwnAnswerAndEndsTheWaitForTheLast(t *testing.T) {
	base, van := start("base@all", 1, 0, 1), start("van@east", 1, 0, 1)
	ask(time.Second, base, van)
	base = start("base@all", 2, 2*time.Second, 1)
	if base.tell(3*time.Second, van); !van.Unanswered(0) {
		t.Error("the earlier run's answer still does")
	}
	base.learn(2)
	van.learn(2)
	now := 2*time.Second + silentAfter
	ask(now, base, van)
	if van.Tick(now); van.Unanswered(0) {
		t.Error("it still waits for the earlier run")
	}
}

// Bug 3041. Each asker is two hops from the van, which overhears its own answer as that is passed on.
func TestAnOldSumDoesNotLiveOnItsEchoes(t *testing.T) {
	base, van := start("base@all", 1, 0, 1), start("van@east", 1, 0, 1)
	for now := time.Duration(0); now < time.Minute; now += 2 * time.Second {
		if now == 10*time.Second {
			base.learn(2)
		}
		asker := start("asker@east", 1, now, 1)
		base.tell(now, van)
		van.tell(now, asker)
		asker.List(now, Scope{})
		asker.tell(now, van)
		van.tell(now, base)
		base.tell(now, van)
		answer := van.Talk(now, asker.peer(), 1000)
		for _, hearer := range []*device{asker, van} {
			r := wire.NewReader(answer)
			hearer.Hear(now, Peer{}, &r)
		}
		if whole := asker.Reach(now, Scope{}) == Whole; !whole && now < 10*time.Second || whole && now >= 30*time.Second {
			t.Fatalf("after %v, a catalog with the first version is whole: %t", now, whole)
		}
	}
}

func TestABaseThatKnowsNoSuchItemPromisesItsFirstVersion(t *testing.T) { // bug 3041, since that answer is echoed too
	base, van, key := start("base@all", 1, 0, 1), start("van@east", 1, 0, 1), item.KeyOf(farOwner, "new")
	base.tell(0, van)
	van.Absent(0, farOwner, key)
	van.tell(0, base)
	base.tell(0, van)
	i := must(base.Store.Learn(store.Listing{Owner: farOwner, Name: "new", Version: 7}))
	if absent, tells := van.Absent(0, farOwner, key), base.Tells("van@east", i); !absent || !tells {
		t.Errorf("it is absent: %t, and its first version is told: %t", absent, tells)
	}
}

func TestABaseOfRelease8AnswersForThePictureAndNeverMakesAListingWhole(t *testing.T) {
	van := start("van@east", 1, 0, 1)
	var w wire.Writer
	word{source: source{item.IDOf("base@all"), 1, "east"}, beat: 5, worth: 5}.write(&w)
	r := wire.NewReader(w)
	van.HearWords(0, Peer{item.IDOf("base@all"), "base@all"}, &r)
	if !van.Filters(farOwner, "tak/route") || van.Reach(0, Scope{InPicture: true}) != Unknown {
		t.Error("it relies on that base for the picture")
	}
	if van.List(0, Scope{InPicture: true}); van.Reach(0, Scope{InPicture: true}) != Asking || van.Reach(asksFor, Scope{InPicture: true}) != Unknown {
		t.Error("a first look does not wait for what that base sends")
	}
}

func FuzzHear(f *testing.F) {
	base, van := start("base@all", 1, 0, 1), start("van@east", 1, 0, 1)
	base.tell(0, van)
	van.Ask(0, 0, true)
	van.List(0, Scope{Selection: Selection{Contains: "no"}})
	f.Add([]byte(base.Words(0, van.peer())))
	f.Add([]byte(van.Talk(0, base.peer(), 1000)))
	f.Fuzz(func(t *testing.T, message []byte) {
		base, van := start("base@all", 1, 0, 1), start("van@east", 1, 0, 1)
		base.tell(0, van)
		for _, pair := range [][2]*device{{base, van}, {van, base}} {
			words, talk := wire.NewReader(message), wire.NewReader(message)
			pair[0].HearWords(0, pair[1].peer(), &words)
			pair[0].Hear(0, pair[1].peer(), &talk)
			out := wire.Outbox{Emit: func(messages []byte, _ wire.Kind) {
				if len(messages) > wire.MaxMessageBytes+3 {
					t.Errorf("a frame has %d bytes of messages", len(messages))
				}
			}}
			pair[0].Step(time.Second, &out)
			out.Flush()
			pair[0].tell(time.Second, pair[1])
			pair[0].Tick(2 * time.Second)
		}
	})
}

func TestAQuestionTakesTheNearestWayAndNotTheFreshest(t *testing.T) {
	const near, fresh item.DeviceID = 1, 2
	base, reader := start("base@all", 1, 0, 1), start("reader@east", 1, 0, 1)
	reader.hasNoLink = true
	for at, from := range []item.DeviceID{near, fresh} {
		now := time.Duration(at) * 4 * time.Second
		words := wire.NewReader(base.Words(now, reader.peer()))
		reader.Links.Heard(now, from, 1)
		reader.HearWords(now, Peer{ID: from}, &words)
		reader.HearDistance(now, from, field.List("").With(tagDistance, string([]byte{byte(5 * at * hopParts)})))
	}
	reader.Ask(4*time.Second, 0, true)
	talk := wire.NewReader(reader.Talk(4*time.Second, Peer{}, 1000))
	if _, to := talk.Fixed(4), item.DeviceID(talk.Fixed(4)); to != near || reader.feeds[0].way.ID != fresh {
		t.Errorf("it asks device %d, and the freshest word is from %d", to, reader.feeds[0].way.ID)
	}
}
