package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// GuestPathPrefix, followed by a guest's secret, is the path of the guest's URL at a gateway of its creator's site.
const GuestPathPrefix = "/_guest/"

// GuestOptions configure CreateGuest. Tag and Expiry are required.
type GuestOptions struct {
	Tag, Label string
	Expiry     time.Time
	// ReadVersion is as in Grant.
	ReadVersion uint64
}

// CreateGuest lets the holder of a new secret read one tag of project. It returns guest:ID, which RevokeGrant takes,
// and the secret, which nothing stores.
func (c *Client) CreateGuest(ctx context.Context, project string, options GuestOptions) (guest, secret string, _ error) {
	if err := cmp.Or(names.ValidateName(project), names.ValidateTag(options.Tag), validateText("label", options.Label)); err != nil {
		return "", "", err
	}
	current, err := c.readCurrentProject(ctx, project)
	if err != nil {
		return "", "", err
	}
	secret = rand.Text()
	hash := sha256.Sum256([]byte(secret))
	reply, err := callCore(ctx, c, pb.NewGuestsClient(c.profile.Core).CreateGuest, &pb.CreateGuestRequest{
		Project: names.JoinTaggedName(project, options.Tag), RequestId: newRequestID(), ReadVersion: cmp.Or(options.ReadVersion, current.GetVersion()),
		SecretHash: hash[:], ExpiresNs: toNanos(options.Expiry), Label: options.Label,
	})
	if err != nil {
		return "", "", err
	}
	return names.GetGuestName(hash[:]), secret, c.positions.recordPositions(reply.Positions)
}

// ListGuests returns the grants of the guests of a project that the user manages.
func (c *Client) ListGuests(ctx context.Context, project string) ([]Grant, error) {
	list, err := c.GetGrants(ctx, project)
	if err == nil && !list.CanRevoke {
		return nil, errcode.New(errcode.Denied, "only the managers of %q see its guests", project)
	}
	return slices.DeleteFunc(list.Grants, func(grant Grant) bool { return !names.IsGuest(grant.User) }), err
}

// GuestPolicy says whether guests may read the files of a collection or of a site. Without one, a site allows them, and
// a collection allows those that its owner has created and those of its owner's projects.
type GuestPolicy string

// The policies that can be set.
const (
	GuestsAllowed   GuestPolicy = "allowed"
	GuestsForbidden GuestPolicy = "forbidden"
)

var guestPolicies = map[pb.GuestPolicy]GuestPolicy{
	pb.GuestPolicy_GUEST_POLICY_ALLOWED: GuestsAllowed, pb.GuestPolicy_GUEST_POLICY_FORBIDDEN: GuestsForbidden,
}

// SetGuestPolicy applies to a collection of the user or, if that is empty, to the site of an administrator. It also
// binds the existing guests.
func (c *Client) SetGuestPolicy(ctx context.Context, collection string, policy GuestPolicy) error {
	request := &pb.SetGuestPolicyRequest{Name: collection, RequestId: newRequestID()}
	for encoded, known := range guestPolicies {
		if known == policy {
			request.Policy = encoded
		}
	}
	if request.Policy == pb.GuestPolicy_GUEST_POLICY_DEFAULT {
		return errcode.New(errcode.Invalid, "guest policy %q is neither %q nor %q", policy, GuestsAllowed, GuestsForbidden)
	}
	if err := validateText("collection", collection); err != nil {
		return err
	}
	reply, err := callCore(ctx, c, pb.NewGuestsClient(c.profile.Core).SetGuestPolicy, request)
	if err != nil {
		return err
	}
	return c.positions.recordPositions(reply.Positions)
}
