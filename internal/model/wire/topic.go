package wire

// Topic is a kind of talk that has its own share of a jammed channel, so that no kind crowds out another.
type Topic int

// The topics. News, questions for it and all answers have none, since they are what ends a jam.
const (
	OfStates     Topic = iota // that are told ahead of a beacon, as for a greeting
	OfChallenges              // for a sender's proof
	OfRelays                  // of audits
	OfWants                   // that are too urgent for the lists' allowance
	OfReminders               // notices that are not new, and that nobody has asked for
	Topics                    // their number
)
