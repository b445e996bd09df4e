package schema

// ReasonBroken is the reason of an item that is here, and cannot be used or only in part.
const ReasonBroken = "broken"

// Problem says what an answer lacks of one item.
type Problem struct {
	Reason string `json:"reason"` // ReasonBroken, or that of a read
	Detail string `json:"detail"`
}
