package descriptions

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFoldTextIgnoresCaseAccentsAndNormalization(t *testing.T) {
	for text, expected := range map[string]string{
		"Soil-42": "soil-42", "B\u00d6DEN": "boden", "Bo\u0308den": "boden", "Straße": "strasse", "ΣΟΦΌΣ σοφός": "σοφοσ σοφοσ",
		"ﬁeld CO₂": "field co2", "土壌 𝐀": "土壌 a",
	} {
		require.Equal(t, expected, foldText(text))
		require.Equal(t, expected, foldText(expected))
	}
}

func TestFoldTextCoversLettersWithoutADecomposition(t *testing.T) {
	for text, expected := range map[string]string{
		"Tromsø, Łódź, Đồng Nai": "tromso, lodz, dong nai", "Ħamrun Diyarbakır Ǿ": "hamrun diyarbakir o", "Ærø Œuvre Þórður": "aero oeuvre thordur",
		"O’Brien 2020–2024 car\u00adbon": "o'brien 2020-2024 carbon",
	} {
		require.Equal(t, expected, foldText(text))
	}
}
