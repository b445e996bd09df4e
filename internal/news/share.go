package news

import (
	"time"

	"example.com/cairn/internal/wire"
)

const (
	// News may fill this share of the channel, counting all that a device hears. Among many neighbours
	// it may fill less, since more senders are then near enough to take the air and too far to be heard.
	sparseShare, crowdShare = 0.5, 0.15
	// A quiet spell saves up at most this much of the share.
	burst = 4 * time.Second
	// maxOverdraft bounds the wait after a spell of others' news.
	maxOverdraft = 400 * time.Millisecond

	// Questions may take questionShare of the channel, in equal parts for a device and its neighbours.
	// In a jam most go unheard, so listening would not bound them.
	questionShare = 0.1
	// A device that is overdue, or has few neighbours as on a bridge between islands, takes the parts of so many, while it hears that most are leaving theirs unused.
	laggardsParts = 8
	questionBurst = 40 * time.Millisecond // of airtime
)

// share bounds the air that news takes around a device. What it hears counts
// as much as what it sends, so the bound holds however many have something to say.
type share struct {
	paidAt  time.Duration // when the share will have made up for all that was spent
	askedAt time.Duration // the same for this device's part of what questions may take
}

func (n *News) spend(now time.Duration, bytes int) {
	crowding := min(float64(len(n.Links.Neighbours()))/(2*crowdSize), 1)
	cost := float64(wire.Airtime(bytes, n.BitsPerSecond)) / (sparseShare + (crowdShare-sparseShare)*crowding)
	n.share.paidAt = min(max(n.share.paidAt, now)+time.Duration(cost), now+burst+maxOverdraft)
}

// freeAt returns when there is room in the share.
func (s *share) freeAt() time.Duration { return s.paidAt - burst }

// costOfAsking is how long a device must save up for a question that takes so much air.
func (n *News) costOfAsking(airtime time.Duration) time.Duration {
	return time.Duration(float64(airtime) * float64(len(n.Links.Neighbours())+1) / questionShare)
}

// ask sends a question, and pays for it and for the bytes that it calls for besides notices.
func (n *News) ask(now time.Duration, kind wire.Kind, w *wire.Writer, answerBytes int) {
	cost := n.costOfAsking(wire.Airtime(len(*w)+answerBytes, n.BitsPerSecond))
	if (n.overdue() || len(n.Links.Neighbours()) < crowdSize/2) && n.share.paidAt < now+burst/4 {
		cost /= laggardsParts
	}
	n.share.askedAt = max(n.share.askedAt, now) + cost
	n.send(now, kind, w)
}

// mayAskAt returns when a device may begin a comparison.
func (n *News) mayAskAt() time.Duration { return n.share.askedAt - n.costOfAsking(questionBurst) }

// refundQuestions lets a device whose questions bring much news go on asking.
func (n *News) refundQuestions(now time.Duration) {
	n.share.askedAt = min(n.share.askedAt, now+n.costOfAsking(questionBurst/2))
}
