package client

import "example.com/cairn/internal/device/api/schema"

// FollowUps are those of an Item or a QueuedWrite. All lists them.
type FollowUps = schema.FollowUps

// FollowUp is one of those.
type FollowUp = schema.FollowUp

// Bearing is what a follow-up means for its record.
type Bearing = schema.Bearing
