package client

import (
	"context"
	"net/http"
	"net/url"

	"example.com/cairn/internal/device/api/schema"
)

// The API's answers about who is going.
type (
	Crew   = schema.Crew
	Member = schema.Member
	Holder = schema.Holder
)

// Values of Member.State.
const (
	MemberHere    = schema.MemberHere
	MemberSilent  = schema.MemberSilent
	MemberUnknown = schema.MemberUnknown
)

// NameCrew says that exactly these devices go together. The one asked must be among them, by name or as Me.
// It tells the others, now or when they come in reach. Ready, Expect and a group's keeps then go by them.
func (c *Client) NameCrew(ctx context.Context, devices ...string) (crew Crew, err error) {
	err = c.call(ctx, http.MethodPut, "/v1/crew", url.Values{"member": devices}, &crew)
	return crew, err
}

// Crew returns who is going, and who of them answers. It has no members until somebody has said.
func (c *Client) Crew(ctx context.Context) (crew Crew, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/crew", nil, &crew)
	return crew, err
}

// EndCrew ends the crew, with its keeps and forecasts, for all its members.
func (c *Client) EndCrew(ctx context.Context) error {
	return c.call(ctx, http.MethodDelete, "/v1/crew", nil, nil)
}
