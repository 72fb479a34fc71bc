package auditquery

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// studyFixture has alice's collection "data" with the files a, b and private. Bob reads the first two through "study".
type studyFixture struct{ *catalogtest.Fixture }

func newStudyFixture(t *testing.T) studyFixture {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	f.PublishFiles(catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "b", 2), catalogtest.NewFile(id, "private", 3))
	f.ShareFiles("study", "data/a", "data/b")
	return studyFixture{f}
}

func (f studyFixture) connectAlice() grpc.ClientConnInterface {
	connection, err := f.Federation.NewDialer(catalogtest.Alice).GetConnection(f.Target, "")
	require.NoError(f.T, err)
	return connection
}

func (f studyFixture) createTag(tag string) {
	progress, err := pb.NewTagsClient(f.connectAlice()).HoldProject(f.Ctx, &pb.HoldProjectRequest{Project: "study", Tag: tag, AllowUnprotected: true})
	require.NoError(f.T, err)
	require.NoError(f.T, view.ReceivePages(progress, func(*pb.HoldProjectProgress) error { return nil }))
}

func (f studyFixture) addPaths(paths ...string) {
	_, err := f.ConnectClients(catalogtest.Alice).AddItems(f.Ctx, f.NewProjectRequest("study", paths...))
	require.NoError(f.T, err)
}

func (f studyFixture) removePaths(user principal.Principal, name string, paths ...string) {
	message := f.NewProjectRequest("study", paths...)
	message.Project = name
	_, err := f.ConnectClients(user).RemoveItems(f.Ctx, message)
	require.NoError(f.T, err)
}

func (f studyFixture) addGrant(grant *pb.Grant) {
	message := f.NewProjectRequest("study")
	message.Grant = grant
	_, err := f.ConnectClients(catalogtest.Alice).AddGrant(f.Ctx, message)
	require.NoError(f.T, err)
}

func (f studyFixture) fetchAsBob(message *pb.ResolveFetchRequest) {
	_, err := f.ResolveFetch(catalogtest.Bob, message)
	require.NoError(f.T, err)
}

// listRecords returns the records of action in the audit of target, which is NAME:PATH.
func (f studyFixture) listRecords(target, action string) (records []*pb.AuditRecord) {
	name, path, _ := strings.Cut(target, ":")
	pages, err := f.ConnectClients(catalogtest.Alice).ReadAudit(f.Ctx, &pb.ReadAuditRequest{Name: name, Path: []byte(path)})
	require.NoError(f.T, err)
	require.NoError(f.T, view.ReceivePages(pages, func(page *pb.AuditPage) error {
		records = append(records, page.Records...)
		return nil
	}))
	return slices.DeleteFunc(records, func(record *pb.AuditRecord) bool { return record.Action != action })
}

func (f studyFixture) requireFetchCounts(expected map[string]int) {
	actual := map[string]int{}
	for target := range expected {
		actual[target] = len(f.listRecords(target, "fetch"))
	}
	require.Equal(f.T, expected, actual)
}

func TestFetchRecordsOnlyTheSelectedPathsThatItServes(t *testing.T) {
	f := newStudyFixture(t)
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: "study", SelectedPaths: [][]byte{[]byte("data/private")}, IncludeParentDirectories: true})
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: "study", SelectedPaths: [][]byte{[]byte("data/a"), []byte("data/private")}})
	f.requireFetchCounts(map[string]int{"study": 1, "data:a": 1, "data:b": 0, "data:private": 0})
}

func TestFetchRecordsEachCollectionThatItServesOnAnyPage(t *testing.T) {
	f := newStudyFixture(t)
	f.PublishFiles(catalogtest.NewTree(f.RegisterCollection("bulk"), 3000)...)
	f.PublishFiles(catalogtest.NewFile(f.RegisterCollection("removed"), "a", 1))
	f.addPaths("bulk", "removed")
	f.removePaths(catalogtest.Alice, "study", "removed")
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: "study", IncludeParentDirectories: true})
	f.requireFetchCounts(map[string]int{"bulk": 1, "data": 1, "removed": 0})
}

func TestRefusedReadOfAWithdrawnFileIsNoFetch(t *testing.T) {
	f := newStudyFixture(t)
	f.createTag("v1")
	f.removePaths(catalogtest.Alice, "study", "data/a")
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: names.JoinTaggedName("study", "v1"), Path: []byte("data/a"), RequiresRegularFile: true})
	f.requireFetchCounts(map[string]int{"study": 0, "data:a": 0})
}

func TestFetchOfATagConcernsThePathsThatTheTagServed(t *testing.T) {
	f, tag := newStudyFixture(t), names.JoinTaggedName("study", "v1")
	f.createTag("v1")
	f.addPaths("data/private")
	f.addGrant(&pb.Grant{User: catalogtest.Bob.GetAddress(), Role: pb.GrantRole_GRANT_ROLE_MANAGER})
	f.removePaths(catalogtest.Bob, "study", "data/a") // A manager's removal leaves the tag alone.
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: tag})
	f.removePaths(catalogtest.Alice, tag, "data/b")
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: tag})
	f.removePaths(catalogtest.Alice, "study", "data/a")
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: tag})
	for _, prefix := range []string{"data:", "study:data/"} {
		f.requireFetchCounts(map[string]int{prefix + "a": 2, prefix + "b": 1, prefix + "private": 0})
	}
}

func TestDeletionOfAGroupEndsItsGrantInTheAudit(t *testing.T) {
	f := newStudyFixture(t)
	groups, group := pb.NewGroupsClient(f.connectAlice()), &pb.ChangeNameRequest{Name: "group:lab"}
	for _, steps := range []string{"", "grant", "grant revoke", "grant revoke grant", ""} {
		_, err := groups.CreateGroup(f.Ctx, group)
		require.NoError(t, err)
		for step := range strings.FieldsSeq(steps) {
			if step == "grant" {
				f.addGrant(&pb.Grant{User: group.Name})
				continue
			}
			message := f.NewProjectRequest("study")
			message.Grant = &pb.Grant{User: group.Name}
			_, err = f.ConnectClients(catalogtest.Alice).RevokeGrant(f.Ctx, message)
			require.NoError(t, err)
		}
		_, err = groups.DeleteGroup(f.Ctx, group)
		require.NoError(t, err)
	}
	for _, name := range []string{"study", "data"} {
		lines, err := f.ReadAudit(catalogtest.Alice, name)
		require.NoError(t, err)
		var actions []string
		for _, line := range lines {
			if strings.HasSuffix(line, group.Name) {
				actions = append(actions, strings.Fields(line)[1])
			}
		}
		require.Equal(t, "[grant delete-group grant revoke grant revoke grant delete-group]", fmt.Sprint(actions), name)
	}
}

func TestAuditOfAProjectFollowsASeedToADuplicateThatHasLeft(t *testing.T) {
	f := studyFixture{catalogtest.NewFixture(t)}
	id := f.RegisterCollection("data")
	original, duplicate := catalogtest.NewFile(id, "original", 1), catalogtest.NewFile(id, "directory/duplicate", 1)
	other := catalogtest.NewFile(id, "other", 2)
	f.PublishFiles(original, duplicate, other, catalogtest.NewFile(id, "private", 1))
	stripeID := f.SaveBlobs(original)
	f.SaveBlobs(other)
	f.LinkCopy(duplicate)
	f.ShareFiles("study", "data/original", "data/directory", "data/other")
	require.Equal(t, []uint64{stripeID}, f.GetPackSeeds(catalogtest.Bob, "study", stripeID))
	f.removePaths(catalogtest.Alice, "study", "data/directory", "data/other")
	for target, expected := range map[string]string{
		"data/directory/duplicate": "[[data/directory/duplicate]]", "data/directory": "[[data/directory/duplicate]]",
		"data": "[[data/directory/duplicate data/original]]", "data/other": "[]", "data/private": "[]",
	} {
		var actual [][][]byte
		for _, record := range f.listRecords("study:"+target, view.ActionReadKeys) {
			actual = append(actual, record.Paths)
		}
		require.Equal(t, expected, fmt.Sprintf("%s", actual), target)
	}

	// A manager who does not own the collection gets the record without the names of its files.
	f.addGrant(&pb.Grant{User: catalogtest.Bob.GetAddress(), Role: pb.GrantRole_GRANT_ROLE_MANAGER})
	pages, err := f.ConnectClients(catalogtest.Bob).ReadAudit(f.Ctx, &pb.ReadAuditRequest{Name: "study", Path: []byte("data/directory")})
	require.NoError(t, err)
	var paths [][]byte
	require.NoError(t, view.ReceivePages(pages, func(page *pb.AuditPage) error {
		for _, record := range page.Records {
			if record.Action == view.ActionReadKeys {
				paths = append(paths, record.Paths...)
			}
		}
		return nil
	}))
	require.Equal(t, "[data]", fmt.Sprintf("%s", paths))
}

func TestAuditKeepsTheSeedOfADeletedStripeForADuplicateWhoseOriginalHasNoCopy(t *testing.T) {
	f := studyFixture{catalogtest.NewFixture(t)}
	id := f.RegisterCollection("data")
	duplicate := catalogtest.NewFile(id, "duplicate", 1)
	f.PublishFiles(catalogtest.NewFile(id, "shared", 1), duplicate)
	deletedStripeID := f.SaveBlobs(duplicate) + 1000
	f.ShareFiles("study", "data/shared")
	require.NoError(t, f.Core.AuditLog.Append(&pb.AuditRecord{
		User: "reader", Action: view.ActionReadKeys, StripeIds: []uint64{deletedStripeID}, Name: "study", IsProject: true, Site: "site01",
		Paths: [][]byte{[]byte("data")},
	}))
	require.Len(t, f.listRecords("data:shared", view.ActionReadKeys), 1)
	require.Len(t, f.listRecords("data:duplicate", view.ActionReadKeys), 1)
}

// An expected failure: see journal/bugs/audit/audit_omits_duplicate_that_left_a_project.md.
func TestAuditKeepsTheSeedOfADeletedStripeForADuplicateWhoseOriginalIsGone(t *testing.T) {
	f := studyFixture{catalogtest.NewFixture(t)}
	id := f.RegisterCollection("data")
	duplicate := catalogtest.NewFile(id, "duplicate", 1)
	f.PublishFiles(catalogtest.NewFile(id, "shared", 1), duplicate)
	deletedStripeID := f.SaveBlobs(duplicate) + 1000
	f.ShareFiles("study", "data/shared")
	require.NoError(t, f.Core.AuditLog.Append(&pb.AuditRecord{
		User: "reader", Action: view.ActionReadKeys, StripeIds: []uint64{deletedStripeID}, Name: "study", IsProject: true, Site: "site01",
		Paths: [][]byte{[]byte("data")},
	}))
	f.PublishFiles(catalogtest.NewFile(id, "shared", 2))
	require.Empty(t, f.listRecords("data:duplicate", view.ActionReadKeys), "the expected failure is absent; update the known issues")
	t.Skip("expected failure: nothing relates a deleted stripe to the hashes that it held")
}

func TestAdditionOfItsDirectoryDoesNotEndTheRemovalOfAFile(t *testing.T) {
	f := newStudyFixture(t)
	f.removePaths(catalogtest.Alice, "study", "data/a")
	f.addPaths("data")
	f.createTag("v1")
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: "study"})
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: names.JoinTaggedName("study", "v1")})
	f.requireFetchCounts(map[string]int{"data:a": 0, "study:data/a": 0, "data:private": 2})

	f.addPaths("data/a")
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: "study"})
	f.requireFetchCounts(map[string]int{"data:a": 1, "study:data/a": 1, "data:private": 3})
}

func TestAdditionBeneathARemovedDirectoryIsAudited(t *testing.T) {
	f := newStudyFixture(t)
	id := f.RegisterCollection("tree")
	f.PublishFiles(catalogtest.NewFile(id, "raw/a", 1), catalogtest.NewFile(id, "raw/b", 2))
	f.addPaths("tree")
	f.removePaths(catalogtest.Alice, "study", "tree/raw")
	f.addPaths("tree/raw/a")
	f.addPaths("tree")
	f.fetchAsBob(&pb.ResolveFetchRequest{Name: "study"})
	f.requireFetchCounts(map[string]int{"tree:raw": 1, "tree:raw/a": 1, "tree:raw/b": 0})
}
