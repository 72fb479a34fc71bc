package groups

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/test/virtual"
)

func TestGrantsOfAnUnpublishedCollectionCoverNoOtherDirectory(t *testing.T) {
	runLab(t, virtual.Run, func(l *lab) {
		publishOther := "publish " + l.WriteFiles(l.t, "other", map[string][]byte{"private": []byte("private")}) + " --name data"
		l.runCommand(owner, 0, "grant data @site03")
		l.runCommand(owner, 0, "grant data @site02 --with-snapshots")
		messages := l.runCommand(owner, 0, "unpublish data")
		require.Contains(l.t, l.runCommand(owner, exitFailure, publishOther), "--move")
		l.runCommand(member, exitDenied, "cat data:private")
		require.Contains(l.t, messages, "researcher@site02")
		require.NotContains(l.t, messages, "researcher@site03")

		l.runCommand(owner, 0, "publish "+l.root+" --name data")
		require.Contains(l.t, l.runCommand(owner, 0, "publish "+l.root+" --name data --exclude b"), "researcher@site02")
		require.Equal(l.t, "a1", l.runCommand(member, 0, "cat data:a"))
		l.runCommand(owner, 0, "unpublish data")
		l.runCommand(owner, 0, publishOther+" --move")
		require.Equal(l.t, "private", l.runCommand(member, 0, "cat data:private"))

		l.runCommand(owner, 0, "unpublish data")
		l.runCommand(owner, 0, "revoke data @site02")
		l.runCommand(owner, 0, "revoke data @site03")
		l.runCommand(owner, 0, "publish "+l.root+" --name data")
	})
}
