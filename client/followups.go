package client

import "example.com/cairn/internal/api/schema"

// FollowUp is one of the FollowUps of an Item or a QueuedWrite.
type FollowUp = schema.FollowUp

// Bearing is what a follow-up means for its record.
type Bearing = schema.Bearing
