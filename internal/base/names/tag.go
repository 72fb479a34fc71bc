package names

import (
	"regexp"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// tagSeparator occurs in no name, so a core that knows no tags refuses a tagged name.
const tagSeparator = "@"

var tagPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._+-]{0,62}$`)

// ValidateTag returns an errcode.Invalid error unless tag can name a version of a project.
func ValidateTag(tag string) error {
	if !tagPattern.MatchString(tag) {
		return errcode.New(errcode.Invalid, "tag %.80q must have 1 to 63 letters, digits or characters of \"._+-\", "+
			"and begin with a letter or digit", tag)
	}
	return nil
}

// JoinTaggedName returns the name under which requests read a tag of project, or project if tag is empty.
func JoinTaggedName(project, tag string) string {
	if tag == "" {
		return project
	}
	return project + tagSeparator + tag
}

// ParseTaggedName is the inverse of JoinTaggedName, and validates both parts.
func ParseTaggedName(taggedName string) (name, tag string, err error) {
	name, tag, hasTag := strings.Cut(taggedName, tagSeparator)
	if err = ValidateName(name); err == nil && hasTag {
		err = ValidateTag(tag)
	}
	return name, tag, err
}
