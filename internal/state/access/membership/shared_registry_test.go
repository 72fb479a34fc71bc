package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

func newStateWithRevocations(t testing.TB, revocationCount int) kv.Reader {
	state, site := kv.NewMemory(), &pb.Site{Name: "a"}
	for i := range revocationCount {
		site.Revocations = append(site.Revocations, &pb.CredentialRevocation{Role: string(principal.RoleUser), Name: fmt.Sprint("user", i), MinGeneration: 9})
	}
	require.NoError(t, kv.SetMessage(state, []byte(registryKey), &pb.SiteRegistry{Sites: []*pb.Site{site}}))
	return state
}

func TestRevocationCheckUsesTheRegistryOfItsReader(t *testing.T) {
	before, after := newStateWithRevocations(t, 1), newStateWithRevocations(t, 2)
	user := principal.Principal{Site: "a", Role: principal.RoleUser, Name: "user1", Generation: 1}
	for range 2 {
		require.NoError(t, VerifyNotRevoked(before, user))
		require.Equal(t, errcode.Denied, errcode.Get(VerifyNotRevoked(after, user)))
		require.Equal(t, errcode.Unavailable, errcode.Get(VerifyNotRevoked(kv.NewMemory(), user)))
	}
}

func BenchmarkVerifyNotRevoked(b *testing.B) {
	for _, revocationCount := range []int{0, 4000} {
		b.Run(fmt.Sprint(revocationCount), func(b *testing.B) {
			state, user := newStateWithRevocations(b, revocationCount), principal.Principal{Site: "a", Role: principal.RoleUser, Name: "alice"}
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, VerifyNotRevoked(state, user))
			}
		})
	}
}
