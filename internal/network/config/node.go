package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fedstore/fedstore/internal/base/blockdevice"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/quantity"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	defaultBackupInterval       = 24 * time.Hour
	defaultScrubInterval        = 14 * 24 * time.Hour
	defaultRescanInterval       = 10 * time.Minute
	defaultRescanFilesPerSecond = 10_000
)

// NodeRoles are the roles that `fedstore serve` runs.
var NodeRoles = []principal.Role{principal.RoleCore, principal.RoleGateway, principal.RoleStore, principal.RoleAgent}

// Node is the configuration of one process.
type Node struct {
	// Path is the file that LoadNode read.
	Path string `toml:"-"`
	// Host is set by the command that has loaded the file.
	Host host.Host `toml:"-"`

	Version int            `toml:"version"`
	Role    principal.Role `toml:"role"`
	Site    string         `toml:"site"`
	Name    string         `toml:"name"`
	// ListenAddress and AdvertiseAddress are HOST:PORT. An agent has neither.
	ListenAddress    string   `toml:"listen_address,omitempty"`
	AdvertiseAddress string   `toml:"advertise_address,omitempty"`
	Proxy            string   `toml:"proxy,omitempty"`
	NoProxy          []string `toml:"no_proxy,omitempty"`
	// StateDirectories belong to this node alone, one on each metadata disk. The subdirectory
	// "state" of each belongs to package statedir.
	StateDirectories []string `toml:"state_directories,multiline"`
	// SpareDirectories are on the site's other disks. One holds a further copy of the node's keys,
	// and others stand in for a state directory that fails.
	SpareDirectories []string `toml:"spare_directories,omitempty,multiline"`
	// BackupInterval is the time between a core's own backups.
	BackupInterval string `toml:"backup_interval,omitempty"`
	// AuditRetention is how long a core keeps the records of its audit log. Empty is unlimited.
	AuditRetention string `toml:"audit_retention,omitempty"`
	// Disks are the fragment disks of a store.
	Disks []string `toml:"disks,omitempty,multiline"`
	// ScrubInterval is the duration in which a store verifies all its fragments.
	ScrubInterval string `toml:"scrub_interval,omitempty"`
	// AllowSharedDevice accepts several disks on one device, which voids the disk tolerance.
	AllowSharedDevice bool `toml:"allow_shared_device,omitempty"`
	// PublishRoots are the directories beneath which an agent may publish.
	PublishRoots []string `toml:"publish_roots,omitempty,multiline"`
	// JobFailureCommand is a program and its arguments, which an agent runs after each failed run of a job.
	JobFailureCommand []string `toml:"job_failure_command,omitempty"`
	// RescanInterval is the pause between an agent's scheduled scans of a collection, and
	// RescanFilesPerSecond their combined rate.
	RescanInterval       string `toml:"rescan_interval,omitempty"`
	RescanFilesPerSecond uint32 `toml:"rescan_files_per_second,omitempty"`
	// MetricsAddress is the HOST:PORT of a plain HTTP server, without authentication, for /metrics,
	// /healthz and /debug/pprof/. It is off by default.
	MetricsAddress string `toml:"metrics_address,omitempty"`
	// LogLevel is debug, info (the default), warn or error.
	LogLevel string `toml:"log_level,omitempty"`
	// WebCertificateFile and WebKeyFile replace the self-signed certificate with which a gateway serves
	// S3 and the console.
	WebCertificateFile string `toml:"web_certificate_file,omitempty"`
	WebKeyFile         string `toml:"web_key_file,omitempty"`
	// OIDC lets the users of a gateway's site log in without a token.
	OIDC *OIDC `toml:"oidc,omitempty"`
}

// LoadNode reads and validates the file at path.
func LoadNode(path string) (*Node, error) {
	node := &Node{Path: path}
	if err := ReadFile(path, node); err != nil {
		return nil, err
	}
	if node.AdvertiseAddress == "" {
		node.AdvertiseAddress = node.ListenAddress
	}
	if err := node.Validate(path); err != nil {
		return nil, err
	}
	return node, nil
}

// Save validates the configuration and writes it to path.
func (n *Node) Save(path string) error {
	n.Version = FormatVersion
	if err := n.Validate(path); err != nil {
		return err
	}
	return WriteFile(path, n)
}

// UpdateNode applies change to the configuration at path. It excludes other processes' updates with a
// lock on the directory, because Save replaces the file.
func UpdateNode(path string, change func(*Node)) error {
	lock, err := statedir.LockDirectory(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer lock.Close()
	node, err := LoadNode(path)
	if err != nil {
		return err
	}
	change(node)
	return node.Save(path)
}

// GetPrincipal returns the identity that the node's certificate must have.
func (n *Node) GetPrincipal() principal.Principal {
	return principal.Principal{Site: n.Site, Role: n.Role, Name: n.Name}
}

// OpenState returns the node's small files.
func (n *Node) OpenState() *statedir.Store {
	state := statedir.NewWithSpares(n.StateDirectories, n.SpareDirectories)
	if len(n.StateDirectories)+len(n.SpareDirectories) > 1 {
		state.CheckDirectories = n.checkStateOwners
	}
	if n.Role != principal.RoleAgent && len(n.SpareDirectories) > 0 {
		state.SelectSpares = n.selectSpares
	}
	if n.Role == principal.RoleCore || n.Role == principal.RoleStore {
		state.SecretName = statedir.CredentialsName
	}
	if !n.AllowSharedDevice {
		state.ListDevices = blockdevice.List
	}
	return state
}

// CanSealState reports whether registry rules out a return of the node to a release that needs whole keys.
func (n *Node) CanSealState(registry *pb.SiteRegistry) bool {
	active := version.Decode(registry.GetFederationVersion())
	return n.Role == principal.RoleGateway && active >= version.V2 || n.Role.IsSiteNode() && active >= version.V3
}

// GetBackupInterval returns BackupInterval, or the default if that is empty.
func (n *Node) GetBackupInterval() time.Duration {
	interval, _ := quantity.ParseDuration(n.BackupInterval) // Validate rejects a bad one.
	return cmp.Or(interval, defaultBackupInterval)
}

// GetAuditRetention returns AuditRetention, or 0 if that is empty.
func (n *Node) GetAuditRetention() time.Duration {
	period, _ := quantity.ParseDuration(n.AuditRetention) // Validate rejects a bad one.
	return period
}

// validateAuditRetention refuses less than a day, so that "6m" for six months deletes nothing.
func validateAuditRetention(text string) error {
	if period, err := quantity.ParseDuration(text); err == nil && period < 24*time.Hour {
		return errors.New("expected at least 1d")
	}
	return validateInterval(text)
}

// GetScrubInterval returns ScrubInterval, or the default if that is empty.
func (n *Node) GetScrubInterval() time.Duration {
	interval, _ := quantity.ParseDuration(n.ScrubInterval) // Validate rejects a bad one.
	return cmp.Or(interval, defaultScrubInterval)
}

// GetRescanInterval returns RescanInterval, or the default if that is empty.
func (n *Node) GetRescanInterval() time.Duration {
	interval, _ := quantity.ParseDuration(n.RescanInterval) // Validate rejects a bad one.
	return cmp.Or(interval, defaultRescanInterval)
}

// GetRescanFilesPerSecond returns RescanFilesPerSecond, or the default if that is 0.
func (n *Node) GetRescanFilesPerSecond() uint32 {
	return cmp.Or(n.RescanFilesPerSecond, defaultRescanFilesPerSecond)
}

// GetLogLevel returns the level that LogLevel names.
func (n *Node) GetLogLevel() (level slog.Level, err error) {
	if n.LogLevel != "" && level.UnmarshalText([]byte(n.LogLevel)) != nil {
		return 0, errors.New("expected debug, info, warn or error")
	}
	return level, nil
}

// Validate returns the first error in the configuration, which is stored at path.
func (n *Node) Validate(path string) error {
	if !slices.Contains(NodeRoles, n.Role) {
		return NewKeyError(path, "role", n.Role, fmt.Errorf("expected one of %q", NodeRoles))
	}
	if _, err := transport.ParseProxy(n.Proxy, n.NoProxy); err != nil {
		return errcode.New(errcode.Invalid, "%s: %w", path, err)
	}
	_, logLevelError := n.GetLogLevel()
	isAgent := n.Role == principal.RoleAgent
	hasWebFiles := n.Role == principal.RoleGateway && n.WebCertificateFile+n.WebKeyFile != ""
	for _, check := range []struct {
		key   string
		value any
		err   error
	}{
		{"site", n.Site, principal.ValidateName("site", n.Site)},
		{"name", n.Name, principal.ValidateName(string(n.Role), n.Name)},
		{"listen_address", n.ListenAddress, validateIf(!isAgent, n.ListenAddress, validateListenAddress)},
		{"advertise_address", n.AdvertiseAddress, validateIf(!isAgent, n.AdvertiseAddress, ValidateAddress)},
		{"state_directories", n.StateDirectories, validateDirectories(n.StateDirectories)},
		{"spare_directories", n.SpareDirectories, validateDirectories(slices.Concat(n.StateDirectories, n.SpareDirectories))},
		{"backup_interval", n.BackupInterval, validateIf(n.Role == principal.RoleCore, n.BackupInterval, validateInterval)},
		{"audit_retention", n.AuditRetention, validateIf(n.Role == principal.RoleCore, n.AuditRetention, validateAuditRetention)},
		{"scrub_interval", n.ScrubInterval, validateIf(n.Role == principal.RoleStore, n.ScrubInterval, validateInterval)},
		{"disks", n.Disks, validateIf(n.Role == principal.RoleStore, n.Disks, validateDirectories)},
		{"publish_roots", n.PublishRoots, validateIf(isAgent, n.PublishRoots, validateDirectories)},
		{"job_failure_command", n.JobFailureCommand, validateIf(isAgent, n.JobFailureCommand, validateCommand)},
		{"rescan_interval", n.RescanInterval, validateIf(isAgent, n.RescanInterval, validateInterval)},
		{"web_certificate_file", n.WebCertificateFile, validateIf(hasWebFiles, n.WebCertificateFile, validateFile)},
		{"web_key_file", n.WebKeyFile, validateIf(hasWebFiles, n.WebKeyFile, validateFile)},
		{"metrics_address", n.MetricsAddress, validateIf(n.MetricsAddress != "", n.MetricsAddress, validateListenAddress)},
		{"log_level", n.LogLevel, logLevelError},
	} {
		if check.err != nil {
			return NewKeyError(path, check.key, check.value, check.err)
		}
	}
	if n.OIDC != nil {
		return n.OIDC.validateTable(path, n.Role)
	}
	return nil
}

// validateIf validates a key that applies to the role, and requires any other to be absent.
func validateIf[T string | []string](isApplicable bool, value T, validate func(T) error) error {
	if isApplicable {
		return validate(value)
	}
	if len(value) > 0 {
		return errors.New("the key does not apply to this role")
	}
	return nil
}

func validateFile(path string) error {
	if !filepath.IsAbs(path) {
		return errors.New("expected an absolute path")
	}
	return nil
}

func validateCommand(arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	return validateFile(arguments[0])
}

func validateInterval(text string) error {
	if _, err := quantity.ParseDuration(text); text != "" && err != nil {
		return err
	}
	return nil
}

func validateListenAddress(address string) error {
	host, portText, err := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	isInvalidInHost := func(c rune) bool { return c <= ' ' || c > '~' || c == '/' || c == '@' }
	if strings.Contains(host, ":") && net.ParseIP(host) == nil {
		return errors.New("the host has a colon and is not an IPv6 address")
	}
	if err != nil || port < 1 || port > 65535 || len(host) > 253 || strings.ContainsFunc(host, isInvalidInHost) {
		return errors.New("expected HOST:PORT with a port from 1 to 65535")
	}
	return nil
}

// ValidateAddress returns an error unless address is a HOST:PORT that other sites could dial.
func ValidateAddress(address string) error {
	if err := validateListenAddress(address); err != nil {
		return err
	}
	if host, _, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		return errors.New("expected a host that other sites can connect to")
	}
	return nil
}

func validateDirectories(paths []string) error {
	if len(paths) == 0 {
		return errors.New("expected at least one directory")
	}
	for i, path := range paths {
		if !filepath.IsAbs(path) || !utf8.ValidString(path) {
			return fmt.Errorf("%q is not an absolute path in UTF-8", path)
		}
		if slices.ContainsFunc(paths[:i], func(other string) bool { return filepath.Clean(other) == filepath.Clean(path) }) {
			return fmt.Errorf("%q is listed twice", path)
		}
	}
	return nil
}
