package s3

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

func TestProcessKeysOfOneUserShareTheirRecordsUntilTheNextDayEnds(t *testing.T) {
	clock, issuer := &identity.Clock{}, &Issuer{[]byte("signing key")}
	log, noon := NewVersionLog([]string{t.TempDir()}, clock), time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	issueKey := func(userName string, dayIndex int) accessKey {
		clock.SetVoterTime(noon.AddDate(0, 0, dayIndex).UnixNano())
		accessKeyID, secretKey := issuer.IssueProcessKeys(principal.Principal{Name: userName}, clock.GetTime().Add(24*time.Hour))
		require.True(t, dataset.HasCredential([]byte(accessKeyID+":"+secretKey)))
		key, isValid := decodeAccessKeyID(accessKeyID)
		require.True(t, isValid && key.isForProcess && key.userName == userName)
		return key
	}
	hasConflict := func(key accessKey, path, hash string) bool {
		result, err := log.recordSharedVersion(key, "bucket", client.Entry{Path: path, Hash: hash}, true)
		require.NoError(t, err)
		return result
	}
	require.False(t, hasConflict(issueKey("alice", 0), "sent", "old"))
	require.False(t, hasConflict(issueKey("alice", 0), "sent", "old"))
	require.NoError(t, log.recordSharedListing(issueKey("alice", 0), "bucket", []client.Entry{{Path: "listed", Hash: "old"}}, nil))
	for _, path := range []string{"sent", "listed"} {
		require.False(t, hasConflict(issueKey("bob", 0), path, "new"), path)
		require.True(t, hasConflict(issueKey("alice", 0), path, "new"), path)
		require.True(t, hasConflict(issueKey("alice", 1), path, "new"), path)

		syncKey := issueKey("alice", 1)
		require.NoError(t, log.recordListedFiles(syncKey, "bucket", client.Entry{Path: path, Hash: "new"}))
		require.False(t, hasConflict(syncKey, path, "new"), path)
		require.False(t, hasConflict(issueKey("alice", 2), path, "new"), path)
	}
}
