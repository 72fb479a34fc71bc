package durabilityservice

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/content"
)

func TestSavesWithoutUploadRequireLossTolerance(t *testing.T) {
	f := newFixture(t) // Its one voter would not survive a site loss.
	agent := principal.Principal{Site: "site01", Role: principal.RoleAgent, Name: "alice-agent"}
	core := f.Federation.NewProfile(agent).Core
	files := []*pb.FileVersion{{CollectionId: f.CollectionID, Path: []byte("a"), Hash: make([]byte, content.HashSize)}}
	for name, save := range map[string]func(context.Context) error{
		"LinkCopies": func(ctx context.Context) error {
			_, err := pb.NewBlobsClient(core).LinkCopies(ctx, &pb.LinkCopiesRequest{SessionId: 1, Files: files})
			return err
		},
		"ExtendRetention": func(ctx context.Context) error {
			_, err := pb.NewDurabilityClient(core).ExtendRetention(ctx, &pb.ExtendRetentionRequest{Files: files})
			return err
		},
	} {
		expectedIndex := f.replica.GetAppliedIndex(raftgroup.Durability)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		err := save(ctx)
		cancel()
		require.Equal(t, errcode.Unavailable, errcode.Get(err), "%s: %v", name, err)
		require.Equal(t, expectedIndex, f.replica.GetAppliedIndex(raftgroup.Durability), name)
	}
}
