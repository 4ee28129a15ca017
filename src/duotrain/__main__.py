"""Makes `python -m duotrain` equal to the `duotrain` command."""

from duotrain.cli.main import main

if __name__ == "__main__":
    main()
