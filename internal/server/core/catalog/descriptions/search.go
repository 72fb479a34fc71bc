package descriptions

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/cases"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

const (
	maxQuerySize = 1024
	// maxResultCount keeps a reply with the largest descriptions below gRPC's 4 MiB.
	maxResultCount = 200
)

// foldText removes the differences of case, accents and Unicode normalization.
func foldText(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII }) {
		return strings.ToLower(text)
	}
	folded, _, _ := transform.String(transform.Chain(norm.NFKD, runes.Remove(runes.In(unicode.Mn)), cases.Fold()), text) // None fails.
	return folded
}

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

// textIndex has the texts of the described projects at one index of the access log, by project ID.
type textIndex struct {
	appliedIndex uint64
	texts        map[uint64]*searchText
}

// loadTexts returns the texts of exactly state, which the caller must not change.
func (c *textCache) loadTexts(state *consensus.View) (map[uint64]*searchText, error) {
	previous := cmp.Or(c.latest.Load(), &textIndex{})
	if previous.appliedIndex == state.AppliedIndex {
		return previous.texts, nil
	}
	texts := make(map[uint64]*searchText, len(previous.texts))
	err := sharing.ScanDescriptions(state, func(projectID uint64, encoded []byte) error {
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
		c.latest.Store(&textIndex{state.AppliedIndex, texts})
	}
	return texts, err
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
	directory, err := membership.GetDirectory(state)
	if err != nil {
		return nil, err
	}
	matches, err := s.findMatches(state, directory.History, user, strings.Fields(foldText(message.Text)))
	if err != nil {
		return nil, err
	}
	slices.SortFunc(matches, func(a, b match) int { return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.name, b.name)) })
	response := &pb.SearchResponse{MatchCount: uint32(len(matches))}
	for _, found := range matches[:min(len(matches), int(cmp.Or(message.MaxCount, maxResultCount)))] {
		access, err := sharing.FindAccess(state, user, found.name)
		if err != nil {
			return nil, err
		}
		described, err := describeProject(state, directory.History, access)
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
	list, listErr := sharing.ListAccess(state, user)
	if err := cmp.Or(err, listErr); err != nil {
		return nil, err
	}
	addMatch := func(id uint64, text *searchText, isOwner bool) error {
		score := text.getScore(words)
		if score == 0 {
			return nil
		}
		isSuspended, err := sharing.IsSuspended(state, history, id)
		if !isSuspended || isOwner {
			matches = append(matches, match{text.name, score})
		}
		return err
	}
	hasRole := map[uint64]bool{}
	for _, access := range list {
		if access.Project == nil {
			continue
		}
		text := texts[access.GetID()]
		if hasRole[access.GetID()] = true; text == nil {
			text = newSearchText(access.Name, &pb.ProjectDescription{})
		}
		if err := addMatch(access.GetID(), text, access.Role == sharing.RoleOwner); err != nil {
			return nil, err
		}
	}
	for id, text := range texts {
		if text.isListed && !hasRole[id] {
			if err := addMatch(id, text, false); err != nil {
				return nil, err
			}
		}
	}
	return matches, nil
}
