package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestMarkOfAnEarlierRestoreLastsUntilAGrant(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, RequireConfirmedFiles(f.state, nil))
	f.entry.Index++
	m := &mutation{tx: f.state, entry: f.entry, command: &pb.SharingCommand{}}
	require.NoError(t, m.appendHistory(f.project.Id, &pb.AuditRecord{Action: "restore", NeedsConfirmation: true}))
	restored := &pb.Project{Id: f.project.Id, Version: 1 << 62}
	f.requireCode(errcode.OK, owner, "study", newRevocation(reader))
	require.ErrorContains(t, RequireConfirmedFiles(f.state, restored), "--confirm-restored-files")
	f.requireCode(errcode.OK, owner, "study", newGrant(reader, pb.GrantRole_GRANT_ROLE_READER, 0))
	require.NoError(t, RequireConfirmedFiles(f.state, restored))
}
