// Package thresholdtest runs key generation and resharing for all sites in one process, for tests.
package thresholdtest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// Federation is one epoch and every holder's share.
type Federation struct {
	Epoch *pb.KeyEpoch
	// Shares is indexed by share index.
	Shares []*pb.StoredKeyShare
}

// Generate runs a key generation among sites.
func Generate(t testing.TB, shareThreshold int, sites ...string) *Federation {
	return new(Federation).Reshare(t, shareThreshold, sites...)
}

// Reshare returns the next epoch, held by sites. Those of them that hold f deal.
func (f *Federation) Reshare(t testing.TB, shareThreshold int, sites ...string) *Federation {
	attempt, sessions := f.Deal(t, shareThreshold, sites...)
	next := new(Federation)
	for _, session := range sessions {
		share, err := session.Finish(attempt)
		require.NoError(t, err)
		next.Epoch, next.Shares = share.GetEpoch(), append(next.Shares, share)
	}
	return next
}

// Deal runs an attempt until every bundle is published, and returns it with the sites' sessions.
func (f *Federation) Deal(t testing.TB, shareThreshold int, sites ...string) (*pb.KeyAttempt, []*threshold.Session) {
	attempt := &pb.KeyAttempt{Epoch: f.Epoch.GetEpoch() + 1, Threshold: uint32(shareThreshold)}
	var sessions []*threshold.Session
	for _, site := range sites {
		session := threshold.NewSession()
		sessions = append(sessions, session)
		attempt.Participants = append(attempt.Participants,
			&pb.KeyParticipant{Site: site, SessionKey: session.GetPublicKey(), Dealer: f.Epoch == nil || f.getShare(site) != nil})
	}
	for i, participant := range attempt.GetParticipants() {
		var err error
		participant.Bundle, err = sessions[i].Start(f.Epoch, attempt, f.getShare(participant.GetSite()))
		require.NoError(t, err)
	}
	return attempt, sessions
}

func (f *Federation) getShare(site string) *pb.StoredKeyShare {
	index := slices.IndexFunc(f.Epoch.GetHolders(), func(holder *pb.KeyHolderInfo) bool { return holder.GetSite() == site })
	if index < 0 {
		return nil
	}
	return f.Shares[index]
}

// Open returns the secret in capsule, using the first holders, or nil if label is not the capsule's.
func (f *Federation) Open(t testing.TB, capsule, label []byte) *threshold.Secret {
	sharing, err := threshold.ParseSharing(f.Epoch)
	require.NoError(t, err)
	opening := threshold.Opening{LabelledCapsule: threshold.LabelledCapsule{Capsule: capsule, Label: label}}
	verified := sharing.VerifyCapsules([]threshold.LabelledCapsule{opening.LabelledCapsule})
	if verified[0] == nil {
		return nil
	}
	var quorum []uint32
	for _, stored := range f.Shares[:f.Epoch.GetThreshold()] {
		share, err := threshold.ParseShare(stored)
		require.NoError(t, err)
		quorum = append(quorum, stored.GetShareIndex())
		opening.Partials = append(opening.Partials, share.ComputePartials(verified)[0][:])
	}
	combiner, err := sharing.NewCombiner(quorum)
	require.NoError(t, err)
	return combiner.Combine([]threshold.Opening{opening})[0]
}
