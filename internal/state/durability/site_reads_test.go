package durability_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

type siteReadCounter struct {
	kv.Writer
	readCount int
}

func (c *siteReadCounter) Get(key []byte) ([]byte, bool, error) {
	if bytes.HasPrefix(key, keyspace.EncodeKey(keyspace.PrefixSite)) {
		c.readCount++
	}
	return c.Writer.Get(key)
}

func newRenewal(sessionID uint64) *pb.DurabilityCommand {
	return &pb.DurabilityCommand{SessionId: sessionID, Command: &pb.DurabilityCommand_RenewSession{RenewSession: &pb.RenewSessionCommand{}}}
}

func TestSessionRenewalReadsNoSite(t *testing.T) {
	state := &siteReadCounter{Writer: kv.NewMemory()}
	driver := durabilitytest.NewMemoryDriver(state)
	require.NoError(t, driver.AddSites(5, 10))
	require.Positive(t, state.readCount)
	state.readCount = 0
	_, err := driver.Execute(newRenewal(1))
	require.NoError(t, err)
	require.Zero(t, state.readCount)
}

func TestSharedSitesDecodeOnlyChangedSites(t *testing.T) {
	driver := durabilitytest.NewMemoryDriver(kv.NewMemory())
	require.NoError(t, driver.AddSites(2, 10))
	var shared keyspace.SharedSites
	before, err := shared.LoadTable(driver.Reader)
	require.NoError(t, err)
	require.NoError(t, driver.UpdateStore("site02", &pb.StorageStore{Name: "second", Address: "second.invalid:7402"}))
	after, err := shared.LoadTable(driver.Reader)
	require.NoError(t, err)
	require.Same(t, before.GetSite("site01"), after.GetSite("site01"))
	require.Nil(t, before.GetStore("site02", "second"))
	require.NotNil(t, after.GetStore("site02", "second"))
}

// BenchmarkSessionRenewal has 14 sites of 180 disks.
func BenchmarkSessionRenewal(b *testing.B) {
	driver := durabilitytest.NewMemoryDriver(kv.NewMemory())
	require.NoError(b, driver.AddSites(14, 180))
	for b.Loop() {
		_, err := driver.Execute(newRenewal(1))
		require.NoError(b, err)
	}
}
