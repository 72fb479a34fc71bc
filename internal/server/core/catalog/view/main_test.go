package view_test

import (
	"testing"

	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog"
)

func TestMain(m *testing.M) { catalogtest.Main(m, catalog.Register) }
