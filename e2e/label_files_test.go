package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/plant/labelfile"
)

const reviewHeader = "Serial,Line,Result,Inspector's call\n"

func TestAPlantSaysOnceWhatItsFilesMean(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	monday := r.file("mon day.csv", reviewHeader+"A-1,l01,NOK,false call\nA-2,l01,NOK,it's cracked\n")
	tuesday := r.file("tuesday.csv", reviewHeader+"B-1,l01,NOK,false call\nB-2,l01,NOK,false call\nB-3,l01,OK,it's cracked\n")

	// The last command of the refusal, as a shell reads it.
	refusal := r.inPlant("p01", 2, "labels", monday)
	line := refusal.stderr[strings.LastIndex(refusal.stderr, "kestrel plant labels"):]
	line, _, _ = strings.Cut(line, "\n")
	words, err := exec.Command("sh", "-c", `printf '%s\n' `+line).Output()
	must(t, err)
	args := strings.Split(strings.TrimSpace(string(words)), "\n")[2:]
	r.inPlant("p01", 0, append(args, "--save-mapping")...).says("1 defective, 1 good")

	r.kill("p01/site/1")
	r.inPlant("p01", 0, "labels", tuesday).says("1 defective, 2 good", "saved it")
	id := decode[labelfile.Known](r.inPlant("p01", 3, "mappings", "list", "-o", "json")).Mappings[0].ID
	r.inPlant("p01", 3, "mappings", "forget", id).says("only one site agent", "it does not answer")
	r.boot("p01/site/1")
	r.awaitWhole()

	b.open(room + "/labels")
	b.attach("#upload [type=file]", tuesday)
	b.press("#upload button")
	b.sees("#answers", "Inspector's call", `"it's cracked" means defective`)
	b.enter("#answers label:last-child input", " ")
	b.enter("[name=save-mapping]", " ")
	b.look("plant-labels-question")
	b.attach("#upload [type=file]", tuesday)
	b.press("#upload button")
	b.sees("#sent", "1 defective, 2 good")
	b.sees("#mappings", "Inspector's call", "quentin")
	b.look("plant-labels-mapped")
	r.inPlant("p01", 0, "labels", monday).says("1 defective, 1 good", "as quentin saved it")
	r.inPlant("p01", 0, "status").says("saved a mapping", "forgot a mapping")
	b.press("#mappings button")
	b.sees("main:not(:has(#mappings)) #upload")
	r.inPlant("p01", 2, "labels", monday)
}

func TestControlRoomCarriesNoLineOverToTheNextFile(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	b.open(room + "/labels")
	b.choose("#upload [name=line]", "l01")
	b.attach("#upload [type=file]", r.file("first.csv", "part,result\nA-1,OK\n"))
	b.press("#upload button")
	b.sees("#sent", "Production lines: l01")
	b.attach("#upload [type=file]", r.file("second.csv", "part,result\nB-1,OK\n"))
	b.press("#upload button")
	b.sees("#refusal", "second.csv", "choose the line below")
}

func TestAFolderOfReferencesKeepsItsClassesAndTakesNoOtherSubfolder(t *testing.T) {
	if inVirtualTime(t, TestAFolderOfReferencesKeepsItsClassesAndTakesNoOtherSubfolder) {
		return
	}
	r := up(t, setup{fleet: "classes: [crack, pore]\nplants: [{id: p01, references: {collect: false}, lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1}]}]\n"})
	r.awaitWhole()
	images := folderOf(t, map[string]string{"Crack/a.img": "D a", "pore/b.img": "D b", "Normal/c.img": "G c"})
	r.references(2, "add", images, "--defective").says(`"Normal"`, "--defective --line l01 --subfolder Normal")
	r.references(0, "add", images, "--defective", "--subfolder", "Normal").says("Added 3 references")

	saved := t.TempDir()
	r.references(0, "list", "--save", saved)
	r.inPlant("p01", 0, "references", "add", filepath.Join(saved, "l01", "defective"), "--defective", "--line", "l02").says("Added 3 references")
	r.inPlant("p01", 0, "references", "list", "--line", "l02", "--class", "pore").says("pore_b.img")

	r.references(0, "add", filepath.Join(images, "Normal"), "--defective", "--class", "pore").says("Added 0 references")
	r.inPlant("p01", 0, "status").says("changed the class or origin of references of line p01/l01: 1 image")
}

func TestAColumnThatKestrelDoesNotKnowIsAskedAboutOnEveryWayIn(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	review := r.file("review.csv", "part,line,result,Kontrola\nA-1,l01,OK,wadliwy\n")
	r.inPlant("p01", 2, "labels", review).says(`"Kontrola"`, "Nothing was saved", "--ignore-column Kontrola", "--result-column Kontrola --defective wadliwy")
	r.inPlant("p01", 0, "labels", review, "--result-column", "Kontrola", "--defective", "wadliwy").says("1 defective, 0 good")

	shifts := r.file("shifts.csv", "Data,part,line,result,Zmiana\n2026-03-02,B-1,l01,NOK,1\n")
	b.open(room + "/labels")
	b.attach("#upload [type=file]", shifts)
	b.press("#upload button")
	b.sees("main:not(:has(#sent)) #refusal", "Nothing was saved", `"Data"`, `"Zmiana"`)
	b.enter("#answers label:first-of-type input", " ")
	b.enter("[name=save-mapping]", " ")
	b.attach("#upload [type=file]", shifts)
	b.press("#upload button")
	b.sees("#sent", "1 defective, 0 good", "Columns left out: Data, Zmiana")
	r.inPlant("p01", 0, "labels", shifts).says("as quentin saved it")

	mixed := r.file("mixed.csv", "part,line,result\nC-1,l09,NOK\nC-2,l01,NOK\n")
	r.inPlant("p01", 2, "labels", mixed).says("Labels saved: 1", `mixed.csv:2: plant p01 has no line "l09"`)
}
