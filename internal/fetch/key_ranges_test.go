package fetch

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/network/keyclient"
)

// GetRangeKeys fails, because no stripe of a fakeFederation has a key table.
func (f *fakeFederation) GetRangeKeys(context.Context, *pb.KeyEpoch, string, []keyclient.RangeCapsule) ([]keyclient.KeyResult, error) {
	return nil, errcode.New(errcode.Invalid, "the stripe has no key table")
}

func TestKeyTableIsReadAgainOnlyAfterAFailure(t *testing.T) {
	t.Parallel()
	var tables keyTableCache
	sections, readCount := []*keytable.Section(nil), 0
	readTable := func() []*keytable.Section {
		readCount++
		return sections
	}
	require.Nil(t, tables.getSections(1, readTable))
	sections = []*keytable.Section{{}}
	require.Equal(t, sections, tables.getSections(1, readTable))
	require.Equal(t, sections, tables.getSections(1, readTable))
	require.Equal(t, 2, readCount)
}
