package descriptions

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

const (
	maxQuerySize = 1024
	// maxResultCount keeps a reply with the largest descriptions below gRPC's 4 MiB.
	maxResultCount = 200
)

// searchText is the folded text of one project. It is immutable.
type searchText struct {
	name string
	// descriptionHash identifies the encoded description.
	descriptionHash uint64
	isListed        bool
	// heading has the name, the title and the keywords, and body the other fields.
	heading, body string
}

func newSearchText(name string, description *pb.ProjectDescription) *searchText {
	return &searchText{
		name: name, isListed: description.Listed,
		heading: foldText(strings.Join(append([]string{name, description.Title}, description.Keywords...), "\n")),
		body:    foldText(strings.Join(append([]string{description.Abstract, description.License, description.Doi}, description.Creators...), "\n")),
	}
}

// getScore returns 0 unless the text has each of words. A word counts twice in the heading, and the name itself most.
func (t *searchText) getScore(words []string) int {
	score := 1
	for _, word := range words {
		switch {
		case word == t.name:
			score += 4
		case strings.Contains(t.heading, word):
			score += 2
		case strings.Contains(t.body, word):
			score++
		default:
			return 0
		}
	}
	return score
}

// textCache spares a search the decoding and folding of unchanged descriptions. Its zero value is empty.
type textCache struct {
	// latest is replaced whole.
	latest atomic.Pointer[textIndex]
}

// textIndex has the texts of the described projects by project ID, at one result of sharing.GetDescriptionIndex.
type textIndex struct {
	descriptionIndex uint64
	texts            map[uint64]*searchText
}

// loadTexts returns the texts of exactly state, which the caller must not change.
func (c *textCache) loadTexts(state *consensus.View) (map[uint64]*searchText, error) {
	previous := cmp.Or(c.latest.Load(), &textIndex{})
	descriptionIndex, err := sharing.GetDescriptionIndex(state)
	if err != nil || previous.descriptionIndex == descriptionIndex {
		return previous.texts, err
	}
	texts := make(map[uint64]*searchText, len(previous.texts))
	err = sharing.ScanDescriptions(state, func(projectID uint64, encoded []byte) error {
		text, hash := previous.texts[projectID], xxhash.Sum64(encoded)
		if text == nil || text.descriptionHash != hash {
			description := &pb.ProjectDescription{}
			project, err := sharing.FindProject(state, projectID)
			if err := cmp.Or(err, proto.Unmarshal(encoded, description)); err != nil {
				return err
			}
			text = newSearchText(project.GetName(), description)
			text.descriptionHash = hash
		}
		texts[projectID] = text
		return nil
	})
	if err == nil {
		c.latest.Store(&textIndex{descriptionIndex, texts})
	}
	return texts, err
}

// refreshInterval bounds how long after a start or a change a search has to update the cache itself.
const refreshInterval = 10 * time.Second

// RunRefreshes keeps the cache of texts current until ctx ends.
func (s *Service) RunRefreshes(ctx context.Context) {
	s.core.RepeatPass(ctx, refreshInterval, "index descriptions", func(context.Context) error {
		state := s.core.Replica.OpenView(raftgroup.Access)
		defer state.Close()
		_, err := s.texts.loadTexts(state)
		return err
	})
}

type match struct {
	name  string
	score int
}

func (s *Service) SearchProjects(ctx context.Context, message *pb.SearchRequest) (*pb.SearchResponse, error) {
	user, state, err := s.core.OpenUserView(ctx)
	if err != nil {
		return nil, err
	}
	defer state.Close()
	if size := len(message.Text); size > maxQuerySize || message.MaxCount > maxResultCount {
		return nil, errcode.New(errcode.Invalid, "the search has %d bytes and asks for %d results, expected at most %d and %d",
			size, message.MaxCount, maxQuerySize, maxResultCount)
	}
	registry, err := membership.GetRegistry(state)
	if err != nil {
		return nil, err
	}
	matches, err := s.findMatches(state, registry.History, user, strings.Fields(foldText(message.Text)))
	if err != nil {
		return nil, err
	}
	slices.SortFunc(matches, func(a, b match) int { return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.name, b.name)) })
	response := &pb.SearchResponse{MatchCount: uint32(len(matches))}
	for _, found := range matches[:min(len(matches), int(cmp.Or(message.MaxCount, maxResultCount)))] {
		described, err := findProject(state, registry.History, user, found.name)
		if described == nil {
			return nil, cmp.Or(err, errcode.New(errcode.Other, "the search has matched a project that %s may not see", user))
		}
		response.Projects = append(response.Projects, described)
	}
	return response, nil
}

// findMatches scores only the projects that user may see, so that neither a count nor a delay reveals another.
func (s *Service) findMatches(state *consensus.View, history *pb.History, user string, words []string) (matches []match, _ error) {
	texts, err := s.texts.loadTexts(state)
	undescribed, namesErr := sharing.FindSharedNames(state, user)
	if err := cmp.Or(err, namesErr); err != nil {
		return nil, err
	}
	// addMatch reads the project only if it may be suspended, or if id is 0.
	addMatch := func(id uint64, text *searchText) error {
		score := text.getScore(words)
		if score == 0 {
			return nil
		}
		needsCheck, err := sharing.IsSuspended(state, history, id)
		if err == nil && (needsCheck || id == 0) {
			var described *pb.DescribedProject
			if described, err = findProject(state, history, user, text.name); described == nil {
				return err
			}
		}
		matches = append(matches, match{text.name, score})
		return err
	}
	for id, text := range texts {
		if text.isListed || undescribed[text.name] {
			delete(undescribed, text.name)
			err = cmp.Or(err, addMatch(id, text))
		}
	}
	for name := range undescribed {
		err = cmp.Or(err, addMatch(0, &searchText{name: name, heading: name}))
	}
	return matches, err
}

// findProject returns nil unless name is that of a project whose description user may see.
func findProject(state kv.Reader, history *pb.History, user, name string) (*pb.DescribedProject, error) {
	access, err := sharing.FindAccess(state, user, name)
	if err != nil || access == nil || access.Project == nil {
		return nil, err
	}
	return describeProject(state, history, access)
}
