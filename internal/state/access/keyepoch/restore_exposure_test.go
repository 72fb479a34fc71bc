package keyepoch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
)

func TestRestoreExposesTheKeysAfterAMergedAuthority(t *testing.T) {
	source := kv.NewMemory()
	membershiptest.NewBuilder(t, source).CreateFederation(1, &pb.Site{Name: "a"})
	require.NoError(t, setState(source, &pb.KeyState{Current: &pb.KeyEpoch{Epoch: 1}}))
	registry, err := membership.GetRegistry(source)
	require.NoError(t, err)
	for name, change := range map[string]func(*pb.Site){
		"authority": func(site *pb.Site) { site.CaCertificate = []byte("new") },
		"gateway":   func(site *pb.Site) { site.Revocations = []*pb.CredentialRevocation{{Role: "gateway", Name: "gateway"}} },
		"user":      func(site *pb.Site) { site.Revocations = []*pb.CredentialRevocation{{Role: "user", Name: "ada"}} },
	} {
		restored, later := source.Clone(), proto.CloneOf(registry)
		later.Version++
		change(later.Sites[0])
		_, err := membership.MergeSurvivors(restored, kv.LogEntry{Index: 1 << 40, Version: version.V5}, registry, []membership.Survivor{{Registry: later}})
		require.NoError(t, err)
		require.NoError(t, ExposeKeysAfterMerge(restored, source))
		state, err := GetState(restored)
		require.NoError(t, err)
		require.Equal(t, name != "user", state.Current.IsExposed, name)
	}
}
