package backup

import (
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// maxViewAttemptCount bounds the repetitions for a shard that prunes items while another one catches up.
const maxViewAttemptCount = 8

var errPrunedItems = errors.New("the index has pruned items that the backup needs")

func listProjects(access kv.Reader) ([]*pb.Project, error) {
	return sharing.ListProjects(access, func(*pb.Project) bool { return true })
}

// ListIncompleteProjects returns the names of the projects that have published items which a shard lacks.
func ListIncompleteProjects(groups []consensus.SourceGroup) (names []string, _ error) {
	projects, err := listProjects(groups[raftgroup.Access].Reader)
	if err != nil {
		return nil, err
	}
	for _, project := range projects {
		for _, required := range project.Positions {
			// A shard that is ahead may have pruned what a later version has removed or replaced.
			prunedVersion, err := index.GetPrunedVersion(groups[required.Group].Reader, project.Id)
			if err != nil {
				return nil, err
			}
			if required.Index > groups[required.Group].Applied.Index || prunedVersion > project.Version {
				names = append(names, project.Name)
				break
			}
		}
	}
	return names, nil
}

// ReadConsistentBackup calls visit with views of replica in which no project is incomplete. ctx bounds the wait for them.
func ReadConsistentBackup(ctx context.Context, replica *consensus.Node, visit func(*consensus.Backup) error) (err error) {
	awaitShards := func(access kv.Reader) error {
		projects, err := listProjects(access)
		for _, project := range projects {
			for _, required := range project.Positions {
				if err == nil {
					err = replica.WaitApplied(ctx, required.Group, required.Index)
				}
			}
		}
		return err
	}
	for range maxViewAttemptCount {
		err = replica.ReadBackup(awaitShards, func(views *consensus.Backup) error {
			if names, err := ListIncompleteProjects(views.Groups); err != nil {
				return err
			} else if len(names) > 0 {
				return errcode.New(errcode.Unavailable, "%w for the projects %q; repeat it", errPrunedItems, names)
			}
			return visit(views)
		})
		if !errors.Is(err, errPrunedItems) {
			break
		}
	}
	return err
}
