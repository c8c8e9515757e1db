// The form of limits. It turns settings into what people type, and back.

const BYTES_IN = { B: 1, kB: 1e3, MB: 1e6, GB: 1e9 };

const plain = { show: String, read: String };
const whole = { show: String, read: Number };
const percent = { show: (text) => text.replace("%", ""), read: String };
const gigabytes = {
  show(text) {
    const [, number, unit] = text.match(/^(\d+)(\D+)$/);
    return String((number * BYTES_IN[unit]) / BYTES_IN.GB);
  },
  read: (typed) => `${Math.round(typed * BYTES_IN.GB)}B`,
};

/** A field that may be left empty, which stands for `word`. */
const emptyFor = (word, field) => ({
  show: (text) => (text === word ? "" : field.show(text)),
  read: (typed) => (typed === "" ? word : field.read(typed)),
});

const FIELDS = {
  cores: whole,
  memory: gigabytes,
  disk: gigabytes,
  upload: emptyFor("unlimited", plain),
  download: emptyFor("unlimited", plain),
  monthly_data: emptyFor("unlimited", gigabytes),
  billing_day: whole,
  hours: emptyFor("any", plain),
  pause_when_busy: emptyFor("never", percent),
};

/** Keeps a form in step with the worker's settings, apart from the fields that the owner has edited. */
export class LimitsForm {
  #edited = new Set();

  constructor(form) {
    this.inputs = [...form.querySelectorAll("input")];
    form.addEventListener("input", ({ target }) => this.#edited.add(target));
  }

  show(settings) {
    for (const input of this.inputs.filter((input) => !this.#edited.has(input))) {
      const value = settings[input.name];
      if (input.type === "checkbox") input.checked = value;
      else if (input.value !== FIELDS[input.name].show(value)) input.value = FIELDS[input.name].show(value);
    }
  }

  /** Only what was edited, so that a change made elsewhere meanwhile is not undone. */
  changes() {
    const read = (input) => (input.type === "checkbox" ? input.checked : FIELDS[input.name].read(input.value.trim()));
    return Object.fromEntries([...this.#edited].map((input) => [input.name, read(input)]));
  }

  forgetEdits() {
    this.#edited.clear();
  }
}
