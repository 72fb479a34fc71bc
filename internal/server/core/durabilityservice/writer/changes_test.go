package writer

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/servicetest"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
)

func TestAuditKeepsOnlyTheProtectsThatMayHaveTakenEffect(t *testing.T) {
	f, collection := servicetest.NewFixture(t), &pb.Collection{Name: "data", Owner: "alice"}
	s := &Service{callers: callers.NewAuthorizer("site01", f.Replica, f.AuditLog)}
	beginChange := func(paths ...[]byte) *callers.Change {
		change, err := s.callers.BeginChange(collection.Owner, "protect", collection, paths)
		require.NoError(t, err)
		return change
	}
	for path, proposalErr := range map[string]error{
		"committed": nil, "rejected": errcode.New(errcode.Placement, "no region"),
		"unanswered": errcode.New(errcode.Unavailable, "no leader"), "canceled": context.Canceled,
	} {
		beginChange([]byte(path)).RetractIfRejected(proposalErr)
	}
	paths := [][]byte{[]byte("refused"), []byte("linked")}
	s.omitRefusedLinks(beginChange(paths...), collection, paths, []uint32{0})
	s.omitRefusedLinks(beginChange(paths...), collection, paths, []uint32{0, 1})

	var actual []string
	require.NoError(t, f.AuditLog.Scan(0, func(record *pb.AuditRecord) error {
		actual = append(actual, fmt.Sprintf("%s %t", record.Paths, record.IsUnconfirmed))
		return nil
	}))
	require.ElementsMatch(t, []string{"[committed] false", "[unanswered] true", "[canceled] true", "[linked] false"}, actual)
}
