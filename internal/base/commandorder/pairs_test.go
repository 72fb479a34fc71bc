package commandorder

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// pairTable has a row for each late command, and a column for each command that succeeded while that was in transit, in the
// order of the rows. "#" states that the late one is rejected as stale. Any other cell is a key of pairReasons.
const pairTable = `
	project-create          ##......|.........|.....|.........
	project-delete          #####.#.|##..##.##|.....|.........
	project-transfer        #######.|.......##|.....|.........
	project-grant           ##v###..|.........|.....|.........
	project-demote          ##v###..|........e|.....|.........
	project-revoke          ##r###..|........e|.....|.........
	project-grant-group     ##v.####|.........|##...|.........
	project-revoke-group    ##r...##|........e|##...|.........
	add                     vrv.vv..|v#v.r....|.....|#..r.....
	update                  vrv.vv..|v#v.r....|.....|#..r.....
	remove                  ##r.....|##..##..e|.....|.........
	withdraw                ##r.....|.....#r.e|.....|.........
	freeze                  ##r.....|vvv......|.....|.........
	tag                     ##r.....|vvv...#..|.....|.........
	tag-delete              ##r.....|.....#..#|.....|.........
	describe                ##r.....|.......#.|.....|.........
	guest                   vrv.vv..|......r.#|.....|.........
	group-create            ........|.........|##...|.........
	group-delete            ......#.|........e|####.|.......#.
	group-transfer          ....###.|........e|#####|.....###.
	group-add               ....##..|.........|##v##|.....##..
	group-remove            ........|........e|##r##|.........
	publish                 ........|.........|.....|##.r.....
	unpublish               ........|ee......e|.....|#..ree.e.
	guest-policy            ........|........e|.....|..#r.....
	collection-transfer     ........|........e|.....|#..#####.
	collection-grant        ........|.........|.....|v..v###..
	collection-demote       ........|.........|.....|v..v###..
	collection-revoke       ........|.........|.....|...r###..
	collection-grant-group  ........|.........|##...|v..v.####
	collection-revoke-group ........|.........|##...|...r...##`

var pairReasons = map[byte]string{
	'.': "they commute: it undoes nothing that the later command did or reported",
	'r': "Apply refuses it: its user has lost the role, or its object is gone, frozen or the owner",
	'v': "Apply refuses it: it has read a version of the project or grants that precedes the later command",
	'e': "it only ends or suspends access, as it was meant to, and the later command changed another object",
}

type namedCall struct {
	method  string
	request any
}

func newGrantRequest(name, grantee string, role pb.GrantRole) *pb.ProjectRequest {
	return &pb.ProjectRequest{Project: name, Grant: &pb.Grant{User: grantee, Role: role}}
}

// listNamedCalls returns the commands on the project "study", the collection "survey" in it, and the group "lab".
func listNamedCalls() map[string]namedCall {
	const user, group, manager = "bob@site02", "group:lab", pb.GrantRole_GRANT_ROLE_MANAGER
	paths := []*pb.ProjectPath{{Collection: "survey", Path: []byte("a")}}
	calls := map[string]namedCall{
		"project-create": {"CreateProject", &pb.ProjectRequest{Project: "study"}},
		"project-delete": {"DeleteProject", &pb.ChangeNameRequest{Name: "study"}},
		"add":            {"AddItems", &pb.ProjectRequest{Project: "study", Paths: paths}},
		"update":         {"UpdateItems", &pb.ProjectRequest{Project: "study"}},
		"remove":         {"RemoveItems", &pb.ProjectRequest{Project: "study", Paths: paths}},
		"withdraw":       {"RemoveItems", &pb.ProjectRequest{Project: "study@v1", Paths: paths}},
		"freeze":         {"HoldProject", &pb.HoldProjectRequest{Project: "study"}},
		"tag":            {"HoldProject", &pb.HoldProjectRequest{Project: "study", Tag: "v1"}},
		"tag-delete":     {"DeleteTag", &pb.TagRequest{Project: "study", Tag: "v1"}},
		"describe":       {"DescribeProject", &pb.DescribeProjectRequest{Project: "study"}},
		"guest":          {"CreateGuest", &pb.CreateGuestRequest{Project: "study@v1"}},
		"group-create":   {"CreateGroup", &pb.ChangeNameRequest{Name: group}},
		"group-delete":   {"DeleteGroup", &pb.ChangeNameRequest{Name: group}},
		"group-add":      {"AddGrant", newGrantRequest(group, user, pb.GrantRole_GRANT_ROLE_READER)},
		"group-remove":   {"RevokeGrant", newGrantRequest(group, user, 0)},
		"group-transfer": {"TransferName", &pb.ChangeNameRequest{Name: group, NewOwner: user}},
		"publish":        {"RegisterCollection", &pb.RegisterCollectionRequest{Name: "survey", ChangesOptions: true}},
		"unpublish":      {"UnpublishCollection", &pb.ChangeNameRequest{Name: "survey"}},
		"guest-policy":   {"SetGuestPolicy", &pb.SetGuestPolicyRequest{Name: "survey"}},
	}
	for kind, name := range map[string]string{"project": "study", "collection": "survey"} {
		calls[kind+"-transfer"] = namedCall{"TransferName", &pb.ChangeNameRequest{Name: name, NewOwner: user}}
		calls[kind+"-grant"] = namedCall{"AddGrant", newGrantRequest(name, user, manager)}
		calls[kind+"-demote"] = namedCall{"AddGrant", newGrantRequest(name, user, pb.GrantRole_GRANT_ROLE_READER)}
		calls[kind+"-revoke"] = namedCall{"RevokeGrant", newGrantRequest(name, user, 0)}
		calls[kind+"-grant-group"] = namedCall{"AddGrant", newGrantRequest(name, group, manager)}
		calls[kind+"-revoke-group"] = namedCall{"RevokeGrant", newGrantRequest(name, group, 0)}
	}
	return calls
}

func isFenced(late, later Keys) bool {
	return slices.ContainsFunc(slices.Concat(late.Checked, late.Opposed, late.CheckedAbsences), func(key uint64) bool {
		return slices.Contains(later.Marked, key) || slices.Contains(later.MarkedByAttempt, key)
	})
}

func TestEveryPairOfCommandsOnANameIsFencedOrHasAReason(t *testing.T) {
	calls, keys := listNamedCalls(), map[string]Keys{}
	for fullName, rule := range rules {
		service, method := path.Split(strings.TrimPrefix(fullName, "/fedstore.v1."))
		isListed := false
		for name, call := range calls {
			if call.method == strings.TrimPrefix(method, "Stream") {
				keys[name], isListed = rule.GetKeys(Call{UpdatedPaths: [][]byte{[]byte("survey/a")}}, call.request), true
			}
		}
		isOnName := rule.Group == access && !slices.Contains([]string{"Membership/", "Instances/", "Suspension/"}, service)
		assert.Equal(t, isOnName, isListed, "listNamedCalls must have %s if and only if it changes a name", fullName)
	}
	fields := strings.Fields(pairTable)
	require.Len(t, fields, 2*len(calls))
	for row := range slices.Chunk(fields, 2) {
		require.Contains(t, keys, row[0])
		cells := strings.ReplaceAll(row[1], "|", "")
		require.Len(t, cells, len(calls), row[0])
		for column, cell := range []byte(cells) {
			later := fields[2*column]
			assert.Equal(t, cell == '#', isFenced(keys[row[0]], keys[later]), "%s after %s: %q", row[0], later, pairReasons[cell])
			assert.NotEqual(t, cell == '#', pairReasons[cell] != "", "%s after %s has the cell %q", row[0], later, cell)
		}
	}
}

func TestPreparedAdditionIsFencedOnlyByChangesOfItsPaths(t *testing.T) {
	newRequest := func(path string) *pb.ProjectRequest {
		return &pb.ProjectRequest{Project: "study", Paths: []*pb.ProjectPath{{Collection: "survey", Path: []byte(path)}}}
	}
	prepared := getAdditionKeys(Call{IsPrepared: true}, newRequest("docs"))
	for path, expected := range map[string]bool{"runs": false, "docs": true, "docs/a": true, "": true} {
		call := Call{UpdatedPaths: getProjectSubtrees(newRequest(path)).paths}
		assert.Equal(t, expected, isFenced(prepared, getItemUpdateKeys(call, &pb.ProjectRequest{Project: "study"})), "update of %q", path)
		assert.Equal(t, expected, isFenced(prepared, getAdditionKeys(Call{}, newRequest(path))), "addition of %q", path)
	}
}
