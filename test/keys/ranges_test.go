package keys

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// keyRecorder records the capsules that one restore presents to the holders.
type keyRecorder struct {
	fetch.Federation
	// corruptsRangeKeys simulates a table that does not match its capsules.
	corruptsRangeKeys bool

	mutex        sync.Mutex
	epoch        *pb.KeyEpoch
	ranges       []keyclient.RangeCapsule
	fileKeyCount int
}

func (r *keyRecorder) GetRangeKeys(ctx context.Context, epoch *pb.KeyEpoch, name string, capsules []keyclient.RangeCapsule) ([]keyclient.KeyResult, error) {
	results, err := r.Federation.GetRangeKeys(ctx, epoch, name, capsules)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.epoch, r.ranges = epoch, append(r.ranges, capsules...)
	for i := range results {
		if r.corruptsRangeKeys {
			results[i].Key[0] ^= 1
		}
	}
	return results, err
}

func (r *keyRecorder) GetFileKeys(ctx context.Context, epoch *pb.KeyEpoch, name string, capsules []keyclient.FileCapsule) ([]keyclient.KeyResult, error) {
	r.mutex.Lock()
	r.fileKeyCount += len(capsules)
	r.mutex.Unlock()
	return r.Federation.GetFileKeys(ctx, epoch, name, capsules)
}

func TestRangeKeysOpenOnlyWhatTheReaderMayRead(t *testing.T) {
	t.Parallel()
	const fileCount, replacedPath = 600, "shared/0100"
	f := simtest.Start(t, sim.NewTopology(5))
	files := map[string][]byte{"unshared": []byte("no project has this file, so no reader gets the seed")}
	for i := range fileCount {
		files[fmt.Sprintf("shared/%04d", i)] = fmt.Appendf(nil, "content %d", i)
	}
	shareFiles := func(project string) {
		f.RunAsUser(t, origin, "protect", "data:")
		f.RunAsUser(t, origin, "project", "create", project)
		f.RunAsUser(t, origin, "project", "add", project, "data:shared")
		f.RunAsUser(t, origin, "grant", project, "researcher@site02")
	}
	reader, err := profile.Open(f.GetUserProfile("site02"))
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close() })
	restoreFiles := func(project string, recorder *keyRecorder) *keyRecorder {
		recorder.Federation = fetch.NewRemote(reader.Core, reader.Dialer, reader.Trust)
		directory := t.TempDir()
		require.NoError(t, fetch.NewEngine(recorder, simtest.Timeout).FetchDirectory(t.Context(), fetch.DirectoryRequest{
			Query: &pb.ResolveFetchRequest{Name: project}, Source: fetch.SourceDurable, OutputDirectory: directory,
			Counters: &fetch.Counters{}, ReportFailure: func(path []byte, err error) { t.Errorf("%s: %v", path, err) },
		}))
		for path, expected := range files {
			if actual, _ := os.ReadFile(filepath.Join(directory, "data", path)); path != "unshared" {
				require.Equal(t, expected, actual, path)
			}
		}
		return recorder
	}

	f.RunAsUser(t, origin, "publish", f.WriteFiles(t, "data", files), "--name", "data")
	shareFiles("before")
	before := restoreFiles("before", &keyRecorder{})
	require.Less(t, len(before.ranges)+before.fileKeyCount, 40)
	require.Equal(t, fileCount, restoreFiles("before", &keyRecorder{corruptsRangeKeys: true}).fileKeyCount)

	files[replacedPath] = []byte("a later version")
	f.WriteFiles(t, "data", map[string][]byte{replacedPath: files[replacedPath]})
	shareFiles("after")
	after := restoreFiles("after", &keyRecorder{})
	require.Less(t, len(after.ranges)+after.fileKeyCount, 60)

	listCodes := func(project string, capsules ...keyclient.RangeCapsule) (codes []errcode.Code) {
		results, err := before.Federation.GetRangeKeys(t.Context(), before.epoch, project, capsules)
		require.NoError(t, err)
		for _, result := range results {
			codes = append(codes, errcode.Get(result.Err))
		}
		return codes
	}
	slices.SortFunc(before.ranges, func(a, b keyclient.RangeCapsule) int { return int(a.Range.FirstOffset) - int(b.Range.FirstOffset) })
	require.NotContains(t, listCodes("before", before.ranges...), errcode.Denied)
	codes := listCodes("after", before.ranges...)
	require.Equal(t, errcode.Denied, codes[0], "the first range has the replaced version")
	require.Equal(t, []errcode.Code{errcode.OK}, slices.Compact(codes[1:]))
	relabelled := keyclient.RangeCapsule{Range: before.ranges[1].Range, Capsule: before.ranges[0].Capsule}
	require.Equal(t, []errcode.Code{errcode.Corrupt}, listCodes("after", relabelled))

	// The new stripe has a table too.
	f.RunAsUser(t, origin, "compact", "data")
	compacted := restoreFiles("after", &keyRecorder{})
	require.Less(t, len(compacted.ranges)+compacted.fileKeyCount, 60)
	require.Greater(t, compacted.ranges[0].Range.StripeId, after.ranges[0].Range.StripeId)

	f.RunAsUser(t, origin, "revoke", "after", "researcher@site02")
	_, err = before.Federation.GetRangeKeys(t.Context(), before.epoch, "after", compacted.ranges[:1])
	require.Equal(t, errcode.NotFound, errcode.Get(err))
}
