package fetch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestVerifyFailsForAnUnsavedCopyOutsideItsSample(t *testing.T) {
	for name, test := range map[string]struct {
		entry    *pb.Entry
		expected errcode.Code
	}{
		"saved":      {&pb.Entry{}, errcode.OK},
		"offline":    {&pb.Entry{IsCopyOffline: true}, errcode.OK},
		"unverified": {&pb.Entry{IsUnverified: true}, errcode.NotFound},
		"released":   {&pb.Entry{DeleteAfterNs: 1}, errcode.NotFound},
		"unstable":   {&pb.Entry{IsUnstable: true}, errcode.Corrupt},
		"lost":       {&pb.Entry{IsCopyLost: true}, errcode.Corrupt},
	} {
		var failure error
		v := &verification{transfer: &transfer{counters: &Counters{}}, isAborted: func() bool { return false }, request: VerifyRequest{
			SelectsEntry: func(*pb.Entry) bool { return false }, ReportFailure: func(_ []byte, err error) { failure = err },
		}}
		test.entry.File, test.entry.Durable, test.entry.Extents = &pb.FileVersion{}, true, []*pb.Extent{{}}
		require.Equal(t, test.entry.IsCopyOffline, v.checkEntry(test.entry), name)
		require.Equal(t, test.expected, errcode.Get(failure), name)
	}
}
