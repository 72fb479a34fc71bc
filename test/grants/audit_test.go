package grants

import (
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

type auditRecord struct {
	User, Action, Expires string
	Paths                 []string
	OmittedPathCount      int `json:"omitted_path_count"`
}

func (s *study) readAudit(target string) []auditRecord {
	return simtest.DecodeLines[auditRecord](s.t, s.runAsOwner("audit", target, "--json"))
}

// requireReaders requires that the audit of target names exactly the users of expectedSites as readers.
func (s *study) requireReaders(target string, expectedSites ...string) {
	s.t.Helper()
	sites := map[string]bool{}
	for _, record := range s.readAudit(target) {
		_, site, _ := strings.Cut(record.User, "@")
		if record.Action == "fetch" || strings.HasPrefix(record.Action, "read-") {
			sites[site] = true
		}
	}
	require.ElementsMatch(s.t, expectedSites, slices.Collect(maps.Keys(sites)), target)
}

func checkAuditOfReaders(s *study) {
	s.publishFiles("packed/a", "packed/b", "packed/c", "alone/a", "private")
	s.runAsOwner("protect", s.collection+":packed")
	s.runAsOwner("protect", s.collection+":alone")
	s.runAsOwner("project", "add", s.project, s.collection+":packed", s.collection+":alone")
	for _, site := range []string{second, third, fourth, fifth} {
		s.runAsOwner("grant", s.project, sim.GetUser(site))
	}
	root := s.project + ":" + s.collection
	s.RunAsUser(s.t, second, "fetch", s.project+":", s.t.TempDir(), "--source", "origin")
	s.RunAsUser(s.t, third, "fetch", root+"/packed", s.t.TempDir(), "--source", "durable")
	s.RunAsUser(s.t, fourth, "fetch", root+"/alone", s.t.TempDir(), "--source", "durable")
	s.runAsOwner("project", "remove", s.project, s.collection+"/packed/c")
	s.RunAsUser(s.t, fifth, "fetch", s.project+":", s.t.TempDir(), "--source", "durable")
	for _, prefix := range []string{s.collection + ":", root + "/"} {
		s.requireReaders(prefix+"packed/b", second, third, fifth)
		s.requireReaders(prefix+"packed/c", second, third)
		s.requireReaders(prefix+"alone", second, fourth, fifth)
		require.NotContains(s.t, string(s.runAsOwner("audit", prefix+"private").Stdout), second)
	}
	require.True(s.t, slices.ContainsFunc(s.readAudit(s.collection), func(record auditRecord) bool {
		return record.User == sim.GetUser(third) && slices.Contains(record.Paths, s.collection+"/packed/c")
	}), "the seed's files are listed")
}

func checkAuditOfManyPaths(s *study) {
	paths := generatePaths(700)
	s.publishFiles(paths...)
	var projectPaths []string
	for _, path := range paths[:600] {
		projectPaths = append(projectPaths, s.collection+"/"+path)
	}
	s.pipeList(joinLines(paths[:600]), "project", "add", s.project, "--collection", s.collection)
	s.runAsOwner("grant", s.project, sim.GetUser(second))
	s.RunAsUser(s.t, second, "cat", s.project+":"+projectPaths[0])
	s.RunAsUser(s.t, second, "fetch", s.project+":", s.t.TempDir())
	s.pipeList(joinLines(projectPaths), "project", "remove", s.project)
	for _, name := range []string{s.project, s.collection} {
		logged := map[string][]string{}
		for _, record := range s.readAudit(name) {
			require.Zero(s.t, record.OmittedPathCount)
			logged[record.Action] = append(logged[record.Action], record.Paths...)
		}
		require.Equal(s.t, projectPaths, slices.Sorted(slices.Values(logged["add"])))
		require.Equal(s.t, projectPaths, logged["remove"])
	}
	s.requireReaders(s.collection+":"+paths[599], second)
	s.requireReaders(s.collection + ":" + paths[600])
}

func checkAuditOfCollectionNamedGroup(s *study) {
	s.publishFiles("lab/a", "other/a")
	s.runAsOwner("group", "create", "lab")
	s.runAsOwner("grant", s.collection, sim.GetUser(second))
	s.RunAsUser(s.t, second, "fetch", s.collection+":", s.t.TempDir())
	for _, target := range []string{"group:other", "group:lab/", "group:lab/a", "group:"} {
		s.requireReaders(target, second)
	}
	s.RequireExit(s.t, 2, s.GetUserProfile(owner), "audit", "group:lab")
	require.Contains(s.t, string(s.runAsOwner("audit", "group:lab", "--group").Stdout), "create")
}
