package durabilityservice

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

func TestUnprotectDropsThePartsOfAnInterruptedUpload(t *testing.T) {
	f := newFixture(t)
	driver := f.ActivateSupportedVersion()
	part := &pb.PackItem{
		File: &pb.FileVersion{
			CollectionId: f.CollectionID, Path: []byte("raw/large"), Hash: make([]byte, content.HashSize), Size: 1 << 31,
		},
		Extent: &pb.Extent{BlockCount: blob.PageBlockCount}, Record: &pb.BlobRecord{Size: 1000},
	}
	stripe, err := driver.ReserveRecords(1, pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, "", part)
	require.NoError(t, err)
	_, err = driver.Execute(durabilitytest.NewCommitCommand(stripe, []*pb.PackItem{part}))
	require.NoError(t, errors.Join(err, driver.EndSession(1)))

	core := f.Federation.NewProfile(principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice"}).Core
	releasePath := func(path string) (isStripeKept bool, _ error) {
		request := &pb.UpdateCopiesRequest{Collection: "data", Path: []byte(path), Action: pb.CopyAction_COPY_ACTION_RELEASE}
		stream, releaseErr := pb.NewStorageMaintenanceClient(core).UpdateCopies(f.GetContext(), request)
		for releaseErr == nil {
			_, releaseErr = stream.Recv()
		}
		require.NoError(t, f.replica.WaitLinearizable(f.GetContext(), raftgroup.Durability))
		kept, err := stripestate.GetStripe(driver.Reader, stripe.Id)
		require.NoError(t, err)
		return kept != nil, releaseErr
	}
	isStripeKept, err := releasePath("other")
	require.Equal(t, errcode.NotFound, errcode.Get(err), err)
	require.True(t, isStripeKept)
	isStripeKept, err = releasePath("raw")
	require.ErrorIs(t, err, io.EOF)
	require.False(t, isStripeKept)
}
