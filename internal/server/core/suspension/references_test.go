package suspension

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestReferencesAreFoundAtAnyDepth(t *testing.T) {
	file := &pb.FileVersion{CollectionId: 7, Path: []byte("file")}
	for request, expected := range map[proto.Message]references{
		&pb.ListRequest{Name: "study@v1", Path: []byte("data")}: {names: []string{"study@v1"}, path: []byte("data")},
		&pb.ProjectRequest{Project: "study", Paths: []*pb.ProjectPath{{Collection: "data", Path: []byte("file")}}}: {
			names: []string{"data", "study"},
		},
		&pb.AuthorizeRequest{Subject: &pb.Subject{Name: "alice"}, Files: []*pb.FileVersion{file, file}, StripeIds: []uint64{3}}: {
			collectionIDs: []uint64{7}, stripeIDs: []uint64{3},
		},
		&pb.CommitStripeRequest{Items: []*pb.PackItem{{File: file}}}: {collectionIDs: []uint64{7}},
		&pb.ChangeBatch{CollectionId: 7}:                             {collectionIDs: []uint64{7}},
		&pb.ReserveStripesRequest{CollectionId: 7}:                   {collectionIDs: []uint64{7}},
	} {
		require.Equal(t, expected, findReferences(request), "%T", request)
	}
}
