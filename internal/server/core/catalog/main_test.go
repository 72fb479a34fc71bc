package catalog

import (
	"testing"

	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestMain(m *testing.M) { catalogtest.Main(m, Register) }
