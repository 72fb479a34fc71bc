package catalogtest

import (
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

const blobSessionID = 77

func (f *Fixture) SaveRecords(items ...*pb.PackItem) uint64 {
	stripe, err := f.Stripes.ReserveRecords(blobSessionID, 0, "", items...)
	require.NoError(f.T, err)
	_, err = f.Stripes.Execute(durabilitytest.NewCommitCommand(stripe, items))
	require.NoError(f.T, err)
	return stripe.Id
}

func (f *Fixture) SaveBlobs(files ...*pb.FileVersion) uint64 {
	var items []*pb.PackItem
	for _, file := range files {
		items = append(items, durabilitytest.NewBlobItem(file, 0))
	}
	return f.SaveRecords(items...)
}

func (f *Fixture) LinkCopy(file *pb.FileVersion) {
	link := &pb.LinkCopiesCommand{Items: stripestate.EncodeItems(file.CollectionId, []*pb.PackItem{{File: file}})}
	_, err := f.Stripes.Execute(&pb.DurabilityCommand{
		SessionId: blobSessionID, Command: &pb.DurabilityCommand_LinkCopies{LinkCopies: link},
	})
	require.NoError(f.T, err)
}
