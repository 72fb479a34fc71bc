package grants

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

var awkwardPaths = []string{
	"line\nfeed", `line\nfeed`, "-r", "--json", "a:b", "d:e/f:g", "\xff\xfelatin\xe9", "space ", " ", `"quoted"`,
	"return\r",
	"\ufeffmark", "tab\t/\x1b[0m", "#comment", "*",
}

func checkPipedLists(s *study) {
	s.publishFiles(awkwardPaths...)
	saveOnWindows := func(list []byte) []byte {
		return append([]byte("\ufeff"), bytes.ReplaceAll(list, []byte("\n"), []byte("\r\n\r\n"))...)
	}
	for _, test := range []struct {
		listCommand []string
		convert     func([]byte) []byte
	}{{[]string{"find"}, bytes.Clone}, {[]string{"ls", "-r"}, saveOnWindows}, {[]string{"find", "-0"}, bytes.Clone}} {
		list := test.convert(s.runAsOwner(append(test.listCommand, s.collection+":")...).Stdout)
		require.Equal(s.t, len(awkwardPaths),
			s.pipeList(list, "project", "add", s.project, "--collection", s.collection))
		list = test.convert(s.runAsOwner(append(test.listCommand, s.project+":")...).Stdout)
		require.Equal(s.t, len(awkwardPaths), s.pipeList(list, "fetch", s.project+":", s.t.TempDir()))
		require.Equal(s.t, len(awkwardPaths), s.pipeList(list, "project", "remove", s.project))
	}
	// A removed path returns only when it is added by its own name.
	s.pipeList(s.runAsOwner("find", s.collection+":").Stdout, "project", "add", s.project, "--collection", s.collection)
	output := s.t.TempDir()
	s.runAsOwner("fetch", s.project+":", output)
	require.Equal(s.t, len(awkwardPaths),
		decodeFileCount(s.t, s.runAsOwner("project", "check", s.project, output, "--json").Stdout))
	path := filepath.Join(output, s.collection, "return\r")
	check, copyPath := []string{"project", "check", s.project, output}, path+".copy"
	require.NoError(s.t, os.Link(path, copyPath))
	require.Contains(s.t, string(s.RequireExit(s.t, 5, s.GetUserProfile(owner), check...).Stderr), ".copy")
	root, err := os.OpenRoot(output)
	require.NoError(s.t, err)
	defer root.Close()
	longPath := s.collection + strings.Repeat("/\xff"+strings.Repeat("n", 200), 25)
	require.NoError(s.t, root.MkdirAll(longPath, 0o755))
	require.NoError(s.t, root.WriteFile(longPath+"/extra-file", nil, 0o600))
	require.Contains(s.t, string(s.RequireExit(s.t, 5, s.GetUserProfile(owner), check...).Stderr), "extra-file")
	check = append(check, "--allow-extra")
	s.runAsOwner(check...)
	require.NoError(s.t, os.Remove(path))
	require.NoError(s.t, os.Symlink(filepath.Base(copyPath), path))
	s.RequireExit(s.t, 5, s.GetUserProfile(owner), check...)
	require.NoError(s.t, os.Rename(copyPath, path))
	require.NoError(s.t, os.WriteFile(path, []byte("RETURN\r"), 0o600))
	s.RequireExit(s.t, 5, s.GetUserProfile(owner), "project", "check", s.project, output)
	require.NoError(s.t, os.Remove(path))
	s.RequireExit(s.t, 3, s.GetUserProfile(owner), "project", "check", s.project, output)
}
