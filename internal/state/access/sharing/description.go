package sharing

import (
	"cmp"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// These bound a description, in bytes, so that a core holds those of all projects in memory.
const (
	maxTitleSize       = 500
	maxAbstractSize    = 4000
	maxTermSize        = 200
	maxDescriptionSize = 16 << 10
)

var (
	// licensePattern is the syntax of an SPDX identifier. No list is checked, because SPDX extends it each quarter.
	licensePattern = regexp.MustCompile(`^([A-Za-z0-9][A-Za-z0-9.+-]{0,99})?$`)
	doiPattern     = regexp.MustCompile(`^(10\.[0-9]{4,9}(\.[0-9]+)*/[!-~]{1,180})?$`)
)

// validateText accepts one line of at most maxSize bytes that XML can hold. It uses no Unicode table, since those
// differ between releases.
func validateText(field, text string, maxSize int) error {
	if len(text) > maxSize {
		return errcode.New(errcode.Invalid, "%s has %d bytes, expected at most %d", field, len(text), maxSize)
	}
	if strings.ContainsFunc(text, func(r rune) bool { return r < 0x20 || r >= 0x7f && r < 0xa0 || r == 0xfffe || r == 0xffff }) {
		return errcode.New(errcode.Invalid, "%s %.80q has a control character", field, text)
	}
	return nil
}

func validateDescription(description *pb.ProjectDescription) error {
	err := cmp.Or(validateText("title", description.Title, maxTitleSize),
		validateText("abstract", strings.NewReplacer("\n", " ", "\t", " ").Replace(description.Abstract), maxAbstractSize))
	for _, term := range slices.Concat(description.Creators, description.Keywords) {
		if err = cmp.Or(err, validateText("creator or keyword", term, maxTermSize)); strings.Trim(term, " ") == "" {
			return errcode.New(errcode.Invalid, "a creator or keyword is empty")
		}
	}
	switch size := proto.Size(description); {
	case err != nil:
		return err
	case size > maxDescriptionSize:
		return errcode.New(errcode.Invalid, "the description has %d bytes, expected at most %d", size, maxDescriptionSize)
	case !licensePattern.MatchString(description.License):
		return errcode.New(errcode.Invalid, "license %.80q is not an SPDX identifier such as CC-BY-4.0", description.License)
	case !doiPattern.MatchString(description.Doi):
		return errcode.New(errcode.Invalid, "DOI %.80q does not have the form 10.1234/SUFFIX", description.Doi)
	}
	return nil
}

// GetDescription returns an empty description if the project has none.
func GetDescription(reader kv.Reader, projectID uint64) (*pb.ProjectDescription, error) {
	description := &pb.ProjectDescription{}
	_, err := kv.GetMessage(reader, makeKey(tableDescription, projectID), description)
	return description, err
}

// ScanDescriptions visits each encoded pb.ProjectDescription in order of project ID. visit must not keep encoded.
func ScanDescriptions(reader kv.Reader, visit func(projectID uint64, encoded []byte) error) error {
	prefix := makeKey(tableDescription)
	return kv.ScanPrefix(reader, prefix, func(key, value []byte) error {
		return visit(binary.BigEndian.Uint64(key[len(prefix):]), value)
	})
}

// GetDescriptionIndex returns the log index of the last change of any description, or 0.
func GetDescriptionIndex(reader kv.Reader) (uint64, error) {
	value, found, err := reader.Get(makeKey(tableDescriptionIndex))
	if !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), err
}

// storeDescription deletes the description of a project if description is nil.
func (m *mutation) storeDescription(projectID uint64, description *pb.ProjectDescription) error {
	if err := m.tx.Set(makeKey(tableDescriptionIndex), binary.BigEndian.AppendUint64(nil, m.entry.Index)); err != nil {
		return err
	}
	if description == nil {
		return m.tx.Delete(makeKey(tableDescription, projectID))
	}
	return kv.SetMessage(m.tx, makeKey(tableDescription, projectID), description)
}

func (m *mutation) describeProject(change *pb.DescriptionChange) (*pb.SharingResult, error) {
	project, err := m.getProject(RoleOwner)
	if err != nil {
		return nil, err
	}
	description, err := GetDescription(m.tx, project.Id)
	if err != nil {
		return nil, err
	}
	wasListed, stored, values := description.Listed, description.ProtoReflect(), change.GetValues().ProtoReflect()
	for _, name := range change.GetFieldNames() {
		field := stored.Descriptor().Fields().ByTextName(name)
		if field == nil {
			return nil, errcode.New(errcode.Invalid, "a description has no field %.80q", name)
		}
		if stored.Clear(field); values.Has(field) {
			stored.Set(field, values.Get(field))
		}
	}
	if err := validateDescription(description); err != nil {
		return nil, err
	}
	record := &pb.AuditRecord{Action: "describe"}
	if description.Listed != wasListed {
		record.Action = map[bool]string{true: "list", false: "unlist"}[description.Listed]
	}
	if err := m.storeDescription(project.Id, description); err != nil {
		return nil, err
	}
	result, err := m.saveProject(project, record)
	result.Description = description
	return result, err
}
