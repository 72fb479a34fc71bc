package correction

import (
	"encoding/json"
	"log/slog"

	"github.com/fedstore/fedstore/internal/base/statedir"
)

// SaveState writes value as the JSON file name, and reports whether that succeeded.
func SaveState(state *statedir.Store, logger *slog.Logger, name string, value any) bool {
	encoded, err := json.Marshal(value)
	if err == nil {
		err = state.Write(name, encoded)
	}
	if err != nil {
		logger.Warn("saving the state of the maintenance failed", "name", name, "error", err)
	}
	return err == nil
}
